"""Two of the cut log's servers that have restarted go on only once every host has said which cuts it has seen."""

import shutil
import signal

import pytest
from harness.folders import do_without, why_it_waits
from harness.hosts import Hosts
from harness.recovery import Snapshot
from harness.steps import run

FIRST = 1, 2, 3
STAY = "--move-after", "1h"


def assert_confirms_nothing(cluster, host):
    status, written = cluster.offer(len(cluster.keys) + 1, host, patience=8)
    assert status != 200, f"{len(cluster.keys)} writes were confirmed, and the next got {written}"


@pytest.mark.bug(295, 331)
@pytest.mark.parametrize("is_killed", [False, True], ids=["runs on", "killed"])
def test_logs_that_are_behind_what_a_host_has_served_wait_for_their_latest_folders(is_killed):
    cluster = Hosts(hosts=4)
    cluster.flags = [*STAY, "--shards", "1", "--gateways", "4", "--log-servers", "3"]
    with cluster:
        cluster.add()
        cluster.settle()
        assert not cluster.nodes("log", 4)
        cluster.crash(3)
        for host in 1, 2:
            cluster.signal_host(host, signal.SIGSTOP)
        old = Snapshot(cluster, map(cluster.data, (1, 2)))
        for host in 1, 2:
            cluster.signal_host(host, signal.SIGCONT)
        for _ in range(5):
            cluster.add(4)
        cluster.assert_serves_all(4)

        cluster.crash(1, 2, *[4] * is_killed)
        latest = Snapshot(cluster, map(cluster.data, (1, 2)))
        old.put_back()
        for host in FIRST + (4,) * is_killed:
            cluster.launch(host)
        assert_confirms_nothing(cluster, 4)
        assert "are behind the host 127.0.0.4" in why_it_waits(cluster)

        cluster.crash(1, 2)
        latest.put_back()
        cluster.launch(1), cluster.launch(2)
        cluster.add(4)
        cluster.assert_serves_all(4)


@pytest.mark.bug(261)
def test_hosts_that_have_gone_back_to_before_a_drain_wait_for_the_new_host_though_it_is_down():
    cluster = Hosts()
    cluster.flags[:2] = STAY
    with cluster:
        cluster.add()
        cluster.join(4)
        cluster.add(1)
        cluster.assert_serves_all(*FIRST)
        cluster.stop(*FIRST)
        old = Snapshot(cluster, map(cluster.data, FIRST))
        cluster.start()
        run(cluster, "drain", "127.0.0.3")
        cluster.add(1)
        cluster.crash()

        old.put_back()
        for host in FIRST:
            cluster.launch(host)
        assert_confirms_nothing(cluster, 1)
        cluster.await_warning(1, "has yet to hear 127.0.0.4")
        cluster.launch(4, join=True)
        cluster.await_warning(1, "history has gone back")
        assert_confirms_nothing(cluster, 1)


@pytest.mark.parametrize("way_on", ["returns", "replaced", "waived"])
def test_a_restart_beside_a_host_that_is_down_says_why_it_waits_and_has_a_way_on(way_on):
    cluster = Hosts(hosts=4)
    cluster.flags = [*STAY, "--shards", "1", "--gateways", "4", "--log-servers", "3"]
    with cluster:
        cluster.urls = lambda: [cluster.url(1)]
        cluster.add()
        cluster.settle()
        cluster.crash()
        for host in FIRST:
            cluster.launch(host)
        cluster.await_warning(1, "cutwater do-without")
        if way_on == "waived":
            mistyped = cluster.cli("do-without", "127.0.0.9", "--data", cluster.data(1))
            assert mistyped.returncode == 1 and "has no host 127.0.0.9" in mistyped.stderr
            do_without(cluster, [4], FIRST)
        else:
            if way_on == "replaced":
                shutil.rmtree(cluster.data(4))
            cluster.launch(4)
        cluster.add(1)
        cluster.assert_serves_all(1)
        if way_on == "waived":
            needless = cluster.cli("do-without", "127.0.0.4", "--data", cluster.data(1))
            assert needless.returncode == 1 and "no log server waits" in needless.stderr
            run(cluster, "drain", "127.0.0.4")
            cluster.crash(*FIRST)
            for host in FIRST:
                cluster.launch(host)
            cluster.add(1)
