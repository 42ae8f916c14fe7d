"""A cluster whose hosts have all been started goes on, though one that had joined has lost its folder."""

import pytest
from harness import wait_for
from harness.hosts import Hosts


@pytest.mark.bug(354)
@pytest.mark.timeout(240)
def test_a_joined_host_with_an_empty_disk_does_not_stop_a_restart():
    cluster = Hosts()
    cluster.flags = ["--shards", "1", "--gateways", "3"]
    with cluster:
        cluster.add()
        cluster.settle()
        cluster.join(4)
        cluster.add()
        cluster.assert_serves_all(1, 2, 3)
        cluster.crash()
        cluster.empty(4)
        for host in 1, 2, 3:
            cluster.launch(host)

        def takes_a_write():
            if 4 not in cluster.ups or cluster.ups[4].poll() is not None:
                cluster.launch(4, join=True)
            return cluster.offer(3, 1, patience=2)[0] == 200

        assert wait_for(takes_a_write, 60), f"no write for 60 s, and host 4 says: {cluster.log(4)[-200:]}"
