"""A host that restarts without a reboot must go on beside a dead one, also if a move of logs ends meanwhile.

Steps. Six hosts. The first three have the cut log, and the others the sources. `scale --log-servers 3` has just been
asked for when host 6 is dead, so a move begins and is given up 3 s later. Meanwhile Cutwater is restarted on host 4
(no reboot). Its note names host 5, which runs throughout. The control leaves out the `scale`.
"""

import time

import pytest
from harness import Cluster, eventually
from harness.recovery import launch

FILES = {
    "network.toml": 'sources.s.schema = "s.dl"\nsources.t.schema = "s.dl"\n',
    "s.dl": ".decl n(x: number)",
}


@pytest.mark.slow
@pytest.mark.bug(1062)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_restart_beside_a_dead_host_outlasts_a_move_of_logs(trigger):
    with Cluster(FILES, "--move-after", "8s", "--shards", 1, "--log-servers", 6, "--gateways", 6, hosts=6) as cluster:
        cluster.write("s", insert={"n": [[1]]})
        eventually(
            lambda: all(it["health"] == "healthy" for it in cluster.ok("operator", "GET", "/v1/status")["nodes"])
        )
        restarted, _, dead = (int(node["host"].split(".")[-1]) for node in cluster.nodes("log") if node["sources"])
        time.sleep(2)

        cluster.crash(dead)
        if trigger:
            cluster.ok("operator", "PUT", "/v1/scale", {"log_servers": 3})
        time.sleep(1.2)
        cluster.stop(restarted)
        time.sleep(4)
        launch(cluster, restarted)

        write = {"producer": "p", "seq": 1, "insert": {"n": [[2]]}}
        status, answer = cluster.call("source:s", "POST", "/v1/sources/s/transactions", write, timeout=5, patience=60)
        assert status == 200, f"{answer}\n{cluster.cli('status').stdout}\n{cluster.log(restarted)[-1200:]}"
