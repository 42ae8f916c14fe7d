"""Two of a log's three hosts are up on their own folders, so it should take writes.

Steps. Two hosts lose their power, and one of them starts again. Of four hosts, one is a spare that no server
has had the time to move to.
"""

import pytest
from harness.hosts import Hosts
from harness.recovery import launch


@pytest.mark.slow
@pytest.mark.known_issue(1370, match="503")
@pytest.mark.parametrize("hosts", [3, 4])
def test_a_log_goes_on_after_a_reboot_beside_a_dead_host(hosts):
    with Hosts(hosts=hosts) as cluster:
        cluster.add()
        cluster.settle()
        cluster.crash(1, 3)
        launch(cluster, 1)
        status, answer = cluster.offer(2, patience=30)
        assert status == 200, f"{status} {answer}"
