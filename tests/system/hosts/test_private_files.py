"""Whatever a cluster stores is for its owner alone."""

import os
import stat
from contextlib import suppress
from pathlib import Path

import pytest
from harness import Cluster
from harness.hosts import FILES


def stats(paths):
    """Of those that the running cluster has not removed or closed meanwhile."""
    for path in paths:
        with suppress(FileNotFoundError):
            yield str(path), path.stat()


def shared(*roots):
    """What the group or others have any right to."""
    paths = [path for root in roots for path in (root, *(root.rglob("*") if root.is_dir() else ()))]
    return [path for path, it in stats(paths) if it.st_mode & 0o077]


def unnamed_modes(cluster):
    """Those of shared memory, and of temporary files that have no name."""
    pids = [cluster.ups[1].pid, *(node["pid"] for node in cluster.nodes())]
    links = [link for pid in pids for link in Path(f"/proc/{pid}/fd").iterdir()]
    return [it.st_mode for _, it in stats(links) if stat.S_ISREG(it.st_mode) and not it.st_nlink]


@pytest.mark.parametrize("umask", [0o000, 0o022, 0o277])
def test_folders_backups_and_shared_memory_are_private_under_any_umask(umask):
    cluster = Cluster(FILES)
    os.umask(umask)
    with cluster:
        cluster.write("s", insert={"item": [[1]]})
        backup, restored, permitted = (cluster.folder / name for name in ("backup", "restored", "permitted"))
        for words in ("backup", backup), ("restore", backup, "--data", restored), ("init", "--data", permitted):
            assert cluster.cli(*words).returncode == 0
        assert {mode & 0o077 for mode in unnamed_modes(cluster)} == {0}
        assert shared(cluster.data(), backup, restored, permitted) == []
        assert stat.S_IMODE(cluster.data().stat().st_mode) == 0o700


def test_a_folder_that_was_open_is_closed_and_files_that_are_not_the_clusters_are_left():
    with Cluster(FILES) as cluster:
        cluster.write("s", insert={"item": [[1]]})
        log = Path(cluster.nodes("log")[0]["dir"])
        cluster.stop()
        log.rename(cluster.folder / "disk"), log.symlink_to(cluster.folder / "disk")
        (cluster.data() / "notes").touch()
        for root in cluster.data(), cluster.folder / "disk":
            for path in root, *root.rglob("*"):
                path.chmod(0o755 if path.is_dir() else 0o644)
        cluster.start()
        assert shared(cluster.data(), cluster.folder / "disk") == [str(cluster.data() / "notes")]
