"""One host of three is dead, and another restarts. Its log server goes on by the note in its machine's memory."""

from harness.hosts import Hosts
from harness.recovery import Snapshot, launch


def lose_the_third(cluster):
    """The two others have seen its links close by their next write. Their notes then name each other."""
    cluster.add()
    cluster.settle()
    cluster.crash(3)
    cluster.add(1)


def test_two_hosts_restart_in_turn_beside_a_dead_one():
    with Hosts() as cluster:
        lose_the_third(cluster)
        for host, stop in [(1, cluster.kill_up), (2, cluster.stop), (1, cluster.stop), (2, cluster.kill_up)]:
            stop(host)
            launch(cluster, host)
            cluster.add(host)
        launch(cluster, 3)
        cluster.assert_serves_all(1, 2, 3)


def test_a_reverted_volume_waits_for_the_dead_host_though_its_machine_has_a_note():
    with Hosts() as cluster:
        lose_the_third(cluster)
        cluster.kill_up(1)
        snapshot = Snapshot(cluster, [cluster.data(1)])
        launch(cluster, 1)
        cluster.add(1)
        cluster.kill_up(1)
        snapshot.put_back()
        launch(cluster, 1)
        cluster.await_warning(1, "waits to hear from log-2 on 127.0.0.3")
        launch(cluster, 3)
        cluster.add(1)
        cluster.assert_serves_all(1, 2, 3)
