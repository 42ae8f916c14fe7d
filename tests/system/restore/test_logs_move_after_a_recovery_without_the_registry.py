"""After a `recover` without the registry, the logs that had been moved cannot be moved again, so `scale` does not end.

A cluster has 60 revisions, and is then scaled from 6 to 9 log servers. The three folders of the cut log and the
registry are lost, and the rest is recovered and restored on 6 log servers. It is scaled to 9 again. In the control
one of the three folders is left.
"""

import shutil

import pytest
from harness import Cluster, wait_for
from harness.command import start
from harness.recovery import launch, log_folders, recover, restore
from harness.steps import apply, run

NETWORK = "".join(f'sources.{name}.schema = "s.dl"\n' for name in "abcd")
FLAGS = "--log-servers", 6, "--shards", 1


@pytest.mark.slow
@pytest.mark.timeout(240)
@pytest.mark.parametrize(
    "trigger",
    [pytest.param(True, marks=pytest.mark.known_issue(1068, match="the logs do not move")), False],
    ids=["trigger", "control"],
)
def test_logs_move_after_a_recovery_without_the_registry(trigger):
    with Cluster({"s.dl": ".decl item(n: number)", "network.toml": NETWORK}, *FLAGS) as cluster:
        for n in range(60):
            apply(cluster, {"network.toml": f"{NETWORK}quotas.t.queries = {100 + n}"})
        for servers in 9, 6, 9:
            run(cluster, "scale", "--log-servers", servers)
            for source in "abcd":
                cluster.write(source, insert={"item": [[servers]]})
        folders = log_folders(cluster, None)
        cluster.stop()
        for folder in folders[: 3 if trigger else 2]:
            shutil.rmtree(folder)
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
