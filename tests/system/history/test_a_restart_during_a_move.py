"""While a log server moves off a dead host, one other replica may restart: the logs go on once that is back."""

import time

import pytest
from harness.hosts import Hosts


@pytest.mark.slow
@pytest.mark.timeout(240)
@pytest.mark.parametrize("is_moving", [pytest.param(True, marks=pytest.mark.bug(355)), False])
def test_one_restart_during_a_move_does_not_wait_for_the_dead_host(is_moving):
    with Hosts("--log-servers", 3, hosts=4) as cluster:
        cluster.add()
        cluster.settle()
        assert not cluster.nodes("log", 4)
        cluster.crash(3)
        while not cluster.nodes("log", 4):
            time.sleep(0.002)
        if not is_moving:
            time.sleep(5)
            cluster.settle()
        cluster.crash(1)
        cluster.launch(1)
        status, _ = cluster.offer(2, 2, patience=45)
        assert status == 200, f"no write for 45 s: {cluster.cli('status').stderr[:400]}"
