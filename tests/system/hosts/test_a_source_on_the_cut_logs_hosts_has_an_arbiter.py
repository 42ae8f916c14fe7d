"""A source's server that restarts beside a dead mate goes on, though its set shares the cut log's hosts.

Six log servers are on three of five hosts. Cutwater is stopped on the first, the second dies, and the first starts.
"""

import time

import pytest
from harness.hosts import Hosts
from harness.recovery import is_healthy, launch
from harness.waiting import eventually


@pytest.mark.slow
@pytest.mark.known_issue(1461, match="takes no write")
def test_a_restart_on_one_of_five_hosts_goes_on_beside_a_dead_one():
    with Hosts("--log-servers", 6) as cluster:
        cluster.join(4, 5)
        cluster.add()
        eventually(lambda: is_healthy(cluster))
        for node in cluster.nodes("log", 3):
            cluster.signal(node["name"])
            time.sleep(2)
        eventually(lambda: is_healthy(cluster))
        time.sleep(4)
        cluster.add()

        cluster.stop(1)
        cluster.crash(2)
        launch(cluster, 1)
        status, _ = cluster.offer(3, patience=40)
        assert status == 200, "the source takes no write"
