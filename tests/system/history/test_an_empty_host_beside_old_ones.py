"""An empty host gives no quorum to folders that another history has left behind."""

import pytest
from harness.folders import do_without
from harness.hosts import Hosts
from harness.recovery import Snapshot, await_more_cuts
from harness.steps import run

FIRST, LATER = (1, 2, 3), (4, 5)


def assert_confirms_no_position_again(cluster, host, patience):
    status, written = cluster.offer(100, host, patience)
    assert status != 200 or written["position"] > len(cluster.keys), f"a position is confirmed again: {written}"


def meet_the_abandoned_history(cluster, move):
    """Two log servers `move`. The first hosts go on from before that. The third starts empty beside the later."""
    cluster.add()
    cluster.join(*LATER)
    cluster.add()
    cluster.assert_serves_all(*FIRST)
    cluster.stop(*FIRST)
    old = Snapshot(cluster, map(cluster.data, FIRST))
    cluster.start()
    move()
    cluster.crash()

    old.put_back()
    cluster.keys, cluster.flags[1] = [1, 2], "1h"
    for host in FIRST:
        cluster.launch(host)
    do_without(cluster, LATER, FIRST)
    for _ in range(5):
        cluster.add()
    await_more_cuts(cluster)
    cluster.crash()

    cluster.empty(3)
    cluster.join(*LATER)
    cluster.launch(3)


@pytest.mark.bug(213)
@pytest.mark.timeout(240)
@pytest.mark.parametrize("saw_cuts", [True, False], ids=["by their cuts", "by their branches"])
def test_two_hosts_of_an_abandoned_history_are_refuted_by_the_hosts_that_their_servers_have_left(saw_cuts):
    with Hosts() as cluster:
        meet_the_abandoned_history(cluster, lambda: cluster.outlast(1, 2))
        cluster.await_warning(4, "has yet to hear 127.0.0.1, 127.0.0.2")
        for file in [] if saw_cuts else cluster.folder.glob("data-[12]/seen-by-*"):
            file.unlink()
        cluster.launch(1), cluster.launch(2)
        assert_confirms_no_position_again(cluster, 3, 10)
        cluster.await_warning(4, "history has gone back")


@pytest.mark.known_issue(213, match="a position is confirmed again")
@pytest.mark.timeout(240)
def test_they_wait_though_they_have_drained_those():
    with Hosts() as cluster:
        meet_the_abandoned_history(cluster, lambda: [run(cluster, "drain", f"127.0.0.{host}") for host in (1, 2)])
        assert_confirms_no_position_again(cluster, 3, 60)


@pytest.mark.bug(249)
@pytest.mark.timeout(240)
def test_an_old_volume_and_a_host_that_was_left_wait_for_the_later_hosts():
    with Hosts() as cluster:
        cluster.add()
        cluster.join(*LATER)
        cluster.add()
        cluster.assert_serves_all(*FIRST)
        cluster.settle()
        with cluster.paused(3):
            old = Snapshot(cluster, [cluster.data(3)])
        cluster.outlast(1, 2)
        cluster.crash()

        old.put_back()
        cluster.empty(2)
        for host in FIRST:
            cluster.launch(host)
        assert_confirms_no_position_again(cluster, 3, 10)
        cluster.await_warning(3, "has yet to hear 127.0.0.4, 127.0.0.5")
