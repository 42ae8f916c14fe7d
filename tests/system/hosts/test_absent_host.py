"""One host of three is away for long, and another restarts, dies or goes back meanwhile."""

import signal
import time

import pytest
from harness.hosts import Hosts
from harness.recovery import Snapshot

ABSENCE = 45
"""Seconds for which the host is away. The length is part of the fault."""


@pytest.mark.bug(294)
@pytest.mark.timeout(240)
def test_two_snapshots_from_an_absence_wait_for_the_host_that_has_the_later_writes():
    with Hosts() as cluster:
        cluster.add()
        cluster.settle()
        cluster.crash(3)
        time.sleep(ABSENCE)
        cluster.crash(1, 2)
        snapshots = Snapshot(cluster, [cluster.data(1), cluster.data(2)])
        cluster.start()
        cluster.settle()
        cluster.crash(1)
        for _ in range(5):
            cluster.add(3)
        cluster.crash(2, 3)

        snapshots.put_back()
        cluster.launch(1)
        cluster.launch(2)
        status, written = cluster.offer(7, 1, patience=15)
        assert status != 200, f"six writes were confirmed, but the next got {written}"
        cluster.await_warning(1, "waits to hear from log-2 on 127.0.0.3")


@pytest.mark.bug(320)
@pytest.mark.timeout(240)
def test_a_host_that_was_paused_for_long_stands_in_for_one_that_dies():
    with Hosts() as cluster:
        cluster.add()
        cluster.settle()
        cluster.signal_host(3, signal.SIGSTOP)
        time.sleep(ABSENCE)
        cluster.add(1)
        cluster.crash(1)
        cluster.signal_host(3, signal.SIGCONT)
        cluster.add(2)
        cluster.assert_serves_all(2, 3)
