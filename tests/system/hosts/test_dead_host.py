"""Nodes leave a dead host in time, whatever happens to the cut log's leader meanwhile."""

import signal
import time

import pytest
from harness import Cluster, eventually, wait_for

FILES = {"s.dl": ".decl item(n: number)\n", "network.toml": '[sources.s]\nschema = "s.dl"\n'}


@pytest.mark.bug(251)
@pytest.mark.parametrize("at_once", [2, 1], ids=["both", "in_turn"])
def test_a_log_server_leaves_a_dead_host_though_the_others_keep_stalling(at_once):
    with Cluster(FILES, "--move-after", "6s", hosts=4) as cluster:
        cluster.write("s", insert={"item": [[1]]})
        eventually(
            lambda: all(it["health"] == "healthy" for it in cluster.ok("operator", "GET", "/v1/status")["nodes"])
        )
        cluster.crash(1)
        others = [node["name"] for node in cluster.nodes("log")]
        assert len(others) == 2
        for turn in range(5):
            # It takes 12 s of silence.
            if wait_for(lambda: len(cluster.nodes("log")) == 3, 6):
                return
            stalled = (others * 2)[turn % 2 :][:at_once]
            for name in stalled:
                cluster.signal(name, signal.SIGSTOP)
            time.sleep(4)
            for name in stalled:
                cluster.signal(name, signal.SIGCONT)
        pytest.fail("the log server is still on the dead host")
