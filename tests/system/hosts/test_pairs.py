"""One host of three is down, and the other two restart."""

import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest
from harness import eventually
from harness.faults import filter_packets, pass_packets
from harness.hosts import Hosts
from harness.recovery import Snapshot


def lose_host_3(cluster):
    """Like a lost zone, it does not even refuse connections."""
    cluster.settle()
    cluster.crash(3)
    filter_packets("ip daddr 127.0.0.3 drop")
    eventually(lambda: all("has paired with" in cluster.log(host) for host in (1, 2)), 60)


@contextmanager
def load(cluster, host):
    """Writes through a host's gateway, one write after another. Each must get the next position."""
    done = threading.Event()

    def write():
        while not done.wait(0.02):
            cluster.add(host)

    with ThreadPoolExecutor() as pool:
        writer = pool.submit(write)
        try:
            yield
        finally:
            done.set()
            writer.result()


def await_a_new_write(cluster):
    """The first that is counted may have been confirmed earlier."""
    began, before = time.monotonic(), len(cluster.keys)
    eventually(lambda: len(cluster.keys) > before + 1)
    print(f"writes went on after {time.monotonic() - began:.2f} s")


@pytest.mark.timeout(300)
def test_two_hosts_restart_in_turn_and_together_and_no_wrong_disk_loses_a_write():
    with Hosts() as cluster:
        lose_host_3(cluster)
        for end, restarted, other in (cluster.stop, 1, 2), (cluster.stop, 2, 1), (cluster.crash, 1, 2):
            with load(cluster, other):
                await_a_new_write(cluster)
                end(restarted)
                cluster.launch(restarted)
                await_a_new_write(cluster)
            cluster.assert_serves_all(1, 2)

        cluster.crash(1, 2)
        old = Snapshot(cluster, [cluster.data(2)])
        cluster.launch(1)
        cluster.launch(2)
        cluster.add(1)

        cluster.crash(2)
        latest = Snapshot(cluster, [cluster.data(2)])
        old.put_back()
        cluster.launch(2)
        assert cluster.offer(len(cluster.keys) + 1, 1, patience=4)[0] != 200, "an old disk has voted"
        cluster.empty(2)
        cluster.launch(2)
        assert cluster.offer(len(cluster.keys) + 1, 1, patience=4)[0] != 200, "an empty disk has voted"
        cluster.crash(2)
        latest.put_back()
        cluster.launch(2)
        cluster.add(1)

        pass_packets()
        cluster.launch(3)
        cluster.settle()
        cluster.crash(1)
        cluster.add(2)
        cluster.assert_serves_all(2, 3)


@pytest.mark.slow
@pytest.mark.bug(278)
def test_a_pair_goes_on_though_its_third_was_back_for_a_moment_as_a_partner_started():
    with Hosts() as cluster:
        lose_host_3(cluster)
        cluster.crash(1)
        cluster.signal_host(2, signal.SIGSTOP)
        pass_packets()
        cluster.launch(1)
        cluster.launch(3)
        cluster.await_warning(1, "waits to hear from log-1 on 127.0.0.2.")
        cluster.signal_host(3, signal.SIGSTOP)
        cluster.signal_host(2, signal.SIGCONT)
        status, _ = cluster.offer(1, 2, patience=20)
        assert status == 200, "the pair waits for its third"
