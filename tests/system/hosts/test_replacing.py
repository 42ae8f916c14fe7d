"""First hosts that come back, on empty or old folders, after the log servers have left them."""

import signal
import time

import pytest
from harness import eventually
from harness.folders import do_without
from harness.hosts import QUICK, Hosts

NO_WRITE_FOR = 8
"""Seconds. A second cluster used to take its first write within two."""


def assert_takes_no_write(cluster, host):
    status, answer = cluster.offer(99, host, patience=NO_WRITE_FOR)
    assert status in (None, 503), f"a second cluster answers {answer}"


@pytest.mark.bug(167)
def test_replacements_of_all_first_hosts_wait_while_the_cluster_is_down_and_rejoin_it():
    with Hosts() as cluster:
        cluster.add()
        cluster.join(4, 5, 6)
        cluster.outlast(1, 2, 3)
        cluster.empty(1, 2, 3)
        cluster.launch(2)
        cluster.assert_serves_all(2)
        cluster.settle()
        cluster.empty(2)

        cluster.stop(4, 5, 6)
        for host in 1, 2, 3:
            cluster.launch(host)
        cluster.await_warning(1, "waits for a cluster")
        assert_takes_no_write(cluster, 1)
        cluster.join(4, 5, 6)
        cluster.add(1)
        cluster.assert_serves_all(1, 2, 3)

        # Even `init` founds nothing while the cluster calls.
        cluster.empty(1, 2, 3)
        assert cluster.init().returncode == 0
        for host in 1, 2, 3:
            cluster.launch(host)
        cluster.add(1)
        cluster.assert_serves_all(1, 2, 3)


@pytest.mark.bug(177)
def test_two_empty_hosts_make_no_cluster_with_one_that_was_left_and_rejoin_when_they_are_called():
    with Hosts() as cluster:
        cluster.add()
        cluster.join(4, 5, 6)
        cluster.outlast(1, 2, 3)
        for host in 4, 5, 6:
            cluster.ups[host].send_signal(signal.SIGSTOP)
        cluster.empty(2, 3)
        for host in 1, 2, 3:
            cluster.launch(host)
        assert_takes_no_write(cluster, 1)
        for host in 4, 5, 6:
            cluster.ups[host].send_signal(signal.SIGCONT)
        cluster.add(2)
        cluster.assert_serves_all(1, 2, 3)


@pytest.mark.bug(177)
def test_two_empty_hosts_make_no_cluster_with_one_that_was_frozen_through_the_moves():
    with Hosts() as cluster:
        cluster.urls = lambda: [cluster.url(3)]
        cluster.add()
        cluster.settle()
        cluster.signal_host(1, signal.SIGSTOP)
        time.sleep(14)  # Until its links have ended, so that no later catalog waits in them.
        cluster.join(4, 5)
        for moved in 1, 2:
            eventually(lambda moved=moved: len(cluster.nodes("log", 4) + cluster.nodes("log", 5)) == moved, 90)
            cluster.settle()
            cluster.add()
            if moved == 1:
                cluster.crash(2)
        cluster.crash(4, 5)
        cluster.empty(2, 3)
        cluster.launch(2), cluster.launch(3)
        cluster.signal_host(1, signal.SIGCONT)
        assert_takes_no_write(cluster, 3)
        cluster.join(4, 5)
        cluster.add(3)
        cluster.assert_serves_all(1, 2, 3)


@pytest.mark.bug(177)
def test_one_lost_disk_and_a_loss_of_power_during_a_drain_need_no_operator():
    with Hosts() as cluster:
        cluster.add()
        cluster.join(4)
        cluster.ok("operator", "POST", "/v1/hosts/127.0.0.1/drain")
        eventually(lambda: any(node.get("pid") for node in cluster.nodes("log", 4)), 90, 0.001)
        cluster.signal_host(4, signal.SIGSTOP)
        cluster.crash()
        cluster.empty(3)
        for host in 1, 2, 3:
            cluster.launch(host)
        cluster.launch(4, *QUICK, join=True)
        cluster.add(2)


@pytest.mark.bug(249, 250)
@pytest.mark.parametrize("later_hosts", ["run on", "start too"])
@pytest.mark.parametrize("second", ["empty", "left"])
def test_an_old_disk_beside_hosts_that_were_left_catches_up(second, later_hosts):
    with Hosts() as cluster:
        cluster.add()
        cluster.stop(3), cluster.copy(3), cluster.launch(3)
        cluster.join(4, 5)
        cluster.outlast(1, 2)
        cluster.crash(*[3] if later_hosts == "run on" else [])
        cluster.put_back(3)
        if second == "empty":
            cluster.empty(2)
        for host in 1, 2, 3:
            cluster.launch(host)
        if later_hosts == "start too":
            eventually(lambda: cluster.nodes(host=2))
            cluster.join(4, 5)
        cluster.add(3)
        cluster.assert_serves_all(1, 2, 3)


@pytest.mark.bug(248)
def test_an_old_disk_catches_up_though_its_host_has_since_been_given_another_log_server():
    with Hosts(hosts=4) as cluster:
        cluster.add()
        for host in 1, 2, 3:
            cluster.outlast(host)
            if host == 1:
                cluster.copy(1)
            if host < 3:
                cluster.launch(host)
                eventually(lambda host=host: not cluster.nodes("log", host))
        cluster.crash()
        cluster.put_back(1)
        for host in 1, 2, 4:
            cluster.launch(host)
        do_without(cluster, [3], [1, 2, 4])
        cluster.add()
        cluster.assert_serves_all(1)


@pytest.mark.bug(245)
def test_hosts_that_have_joined_follow_a_retention_that_is_raised_on_the_first():
    with Hosts("--retention", "2s") as cluster:
        for host in 2, 3:
            cluster.settle()
            cluster.empty(host)
            cluster.launch(host, join=True)
            cluster.add(host)
        cluster.stop()
        cluster.flags[-1] = "1h"
        cluster.launch(2, join=True), cluster.launch(3, join=True)
        eventually(lambda: all(cluster.log(host).count("started") == 2 for host in (2, 3)))
        cluster.launch(1)
        eventually(lambda: cluster.ok("operator", "GET", "/v1/hosts/127.0.0.2")["retention_ms"] == 3_600_000)
        cursor = cluster.ok("tenant:t", "GET", "/v1/queries/q/answer")["cursor"]
        cluster.stop(1)
        outlasted = time.monotonic() + 5 * 2  # Five times the earlier retention.
        while time.monotonic() < outlasted:
            cluster.add(2)
            time.sleep(0.5)
        assert cluster.open("tenant:t", "GET", f"/v1/watch?queries=q&after={cursor}", url=cluster.url(2)).status == 200


def test_a_log_server_that_has_stopped_is_not_healthy_by_its_last_report():
    with Hosts() as cluster:
        cluster.settle()
        cluster.stop(3)
        cluster.add(1)
        nodes = cluster.ok("operator", "GET", "/v1/status")["nodes"]
        assert [node["health"] for node in nodes if node["name"] == "log-2"] != ["healthy"]
