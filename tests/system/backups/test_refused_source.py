"""A refused `apply` changes nothing, so a backup neither waits for the log of a source that it added, nor has one."""

import time

import pytest
from harness import PORT, Cluster, eventually
from harness.steps import run


def sources(*names):
    return "".join(f'sources.{name}.schema = "s.dl"\n' for name in names)


FILES = {
    "s.dl": ".decl item(n: number)",
    "network.toml": sources("s"),
    "refused.toml": sources("s", "new"),
    "second.toml": sources("s") + 'views.items.from = "s.item"',
    "third.toml": sources("s", "other"),
    "all.toml": sources("s", "other", "new"),
}


@pytest.mark.bug(199)
@pytest.mark.timeout(300)
def test_backups_are_taken_and_are_whole():
    with Cluster(FILES, hosts=3) as cluster:
        cluster.write("s", insert={"item": [[1]]})
        time.sleep(2)
        cluster.crash(3)
        time.sleep(4)
        assert cluster.cli("apply", cluster.folder / "refused.toml", "--timeout", "5s").returncode == 1
        run(cluster, "apply", cluster.folder / "second.toml")
        cluster.write("s", insert={"item": [[2]]})
        run(cluster, "backup", cluster.folder / "backup", timeout=200)

        # In a second backup another source comes after the refused one.
        cluster.launch(3)
        eventually(lambda: cluster.cli("apply", cluster.folder / "third.toml").returncode == 0)
        cluster.write("other", insert={"item": [[3]]})
        run(cluster, "backup", cluster.folder / "later", timeout=200)

        for name, network, expected in ("backup", "second.toml", [3, 1, 1]), ("later", "third.toml", [3, 1, 2]):
            restored = Cluster(FILES | {"network.toml": FILES[network]}, port=PORT + 500)
            run(restored, "restore", cluster.folder / name, "--data", restored.data())
            with restored:
                run(restored, "apply", restored.folder / "all.toml")
                assert [restored.write(source, insert={"item": [[4]]}) for source in ("s", "new", "other")] == expected
