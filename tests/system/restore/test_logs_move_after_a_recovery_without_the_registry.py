"""Logs that had been moved can be moved again after a `recover`, though the catalog's versions have gone back.

A cluster has 60 revisions, and is then scaled from 6 to 9 log servers. The three folders of the cut log and the
registry are lost, or are put back as they were before the revisions, or one is left. The rest is recovered and restored
on 6 log servers, and scaled to 9 again.
"""

import shutil

import pytest
from harness import Cluster, wait_for
from harness.command import start
from harness.recovery import Snapshot, launch, log_folders, recover, restore
from harness.steps import apply, run

NETWORK = "".join(f'sources.{name}.schema = "s.dl"\n' for name in "abcd")
FLAGS = "--log-servers", 6, "--shards", 1


@pytest.mark.slow
@pytest.mark.timeout(240)
@pytest.mark.bug(1068)
@pytest.mark.parametrize("registry", ["lost", "old", "left"])
def test_logs_move_after_a_recovery_without_the_registry(registry):
    with Cluster({"s.dl": ".decl item(n: number)", "network.toml": NETWORK}, *FLAGS) as cluster:
        cluster.write("a", insert={"item": [[1]]})
        folders = log_folders(cluster, None)[:3]
        cluster.stop()
        old = Snapshot(cluster, folders)
        cluster.start()
        for n in range(60):
            apply(cluster, {"network.toml": f"{NETWORK}quotas.t.queries = {100 + n}"})
        for servers in 9, 6, 9:
            run(cluster, "scale", "--log-servers", servers)
            for source in "abcd":
                cluster.write(source, insert={"item": [[servers]]})
        cluster.stop()
        for folder in folders[: 2 if registry == "left" else 3]:
            shutil.rmtree(folder)
        if registry == "old":
            old.put_back()
        launch(cluster)
        assert wait_for(lambda: "waits for its operator" in cluster.cli("status").stderr, 60, 1)
        recover(cluster)
        restore(cluster, *FLAGS)
        for source in "abcd":
            cluster.write(source, insert={"item": [[0]]})

        scale = start(cluster, "scale", "--log-servers", 9)
        has_ended = wait_for(scale.has_ended, 75)
        assert has_ended and scale.process.returncode == 0, (
            f"the logs do not move: {cluster.log().count('moved=0')} attempts have failed. {scale.said()}"
        )
