"""A host that restarts without a reboot must go on beside a dead one, whichever of the two others that is.

Steps. Four hosts, so there is a spare. The log server of host 3 is restarted once, and all is well again. Then,
while Cutwater is stopped on host 1 (SIGTERM, no reboot), host 2 dies for good. Host 1 starts again on its own
folder. In the control it is host 3 that dies.
"""

import time

import pytest
from harness.hosts import Hosts
from harness.recovery import launch


@pytest.mark.slow
@pytest.mark.parametrize(
    "trigger", [pytest.param(True, marks=pytest.mark.known_issue(1061, match="503")), False], ids=["trigger", "control"]
)
def test_a_restart_goes_on_whichever_mate_dies(trigger):
    with Hosts(hosts=4) as cluster:
        assert [node["host"] for node in cluster.nodes("log")] == [cluster.address(host) for host in (1, 2, 3)]
        cluster.add()
        cluster.settle()
        cluster.signal("log-2")
        time.sleep(2)
        cluster.settle()
        cluster.add()

        cluster.stop(1)
        cluster.crash(2 if trigger else 3)
        launch(cluster, 1)

        status, answer = cluster.offer(3, patience=60)
        assert status == 200, f"{answer}\n{cluster.cli('status').stderr}"
