"""A cluster grows from one host, under traffic, and no cursor is lost."""

from harness import eventually
from harness.operated import Operated, Traffic


def status(cluster):
    return cluster.ok("operator", "GET", "/v1/status")


def test_a_cluster_that_has_grown_from_one_host_outlasts_it():
    with (
        Operated("--shards", 1, "--gateways", 2, "--move-after", "6s", hosts=1) as cluster,
        Traffic(cluster) as traffic,
    ):
        assert "the loss of the host 127.0.0.1 would take down everything" in cluster.cli("status").stdout
        cluster.launch(2, "--move-after", "6s")
        logs = ["the logs of log-0/log-1/log-2"]
        with_two = [
            {"kind": "host", "name": "127.0.0.1", "takes_down": logs},
            {"kind": "zone", "name": "a", "takes_down": logs},
        ]
        eventually(lambda: status(cluster)["single_points_of_failure"] == with_two)
        assert 'single_point_of_failure{kind="zone",name="a"} 1' in cluster.ok("operator", "GET", "/metrics")

        cluster.launch(3, "--move-after", "6s")
        eventually(lambda: not status(cluster)["single_points_of_failure"])
        cluster.await_probe(1, "/stoppable")
        traffic.await_diffs()
        cluster.crash(1)
