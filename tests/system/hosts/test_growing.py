"""A cluster grows from one host, under traffic, and no cursor is lost."""

import pytest
from harness import eventually, wait_for
from harness.operated import Operated, Traffic
from harness.steps import run, status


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
        metric = 'single_point_of_failure{kind="zone",name="a"} 1'
        assert wait_for(lambda: metric in cluster.ok("operator", "GET", "/metrics"))

        cluster.launch(3, "--move-after", "6s")
        eventually(lambda: not status(cluster)["single_points_of_failure"])
        cluster.await_probe(1, "/stoppable")
        traffic.await_diffs()
        cluster.crash(1)


def test_gateways_come_and_go_under_a_watch():
    with Operated("--shards", 1, "--gateways", 2) as cluster, Traffic(cluster) as traffic:
        assert "from 1 to 256" in cluster.cli("scale", "--gateways", 0).stderr
        cursor = cluster.ok("tenant:t", "GET", "/v1/queries/q/answer")["cursor"]
        changes = [0]
        for count, hosts in ((5, 3), (3, 3), (1, 1), (4, 3)):
            run(cluster, "scale", "--gateways", count)
            eventually(lambda count=count: len(cluster.urls()) == count)
            assert len({node["host"] for node in cluster.nodes("gateway")}) == hosts
            traffic.await_diffs()
            for url in cluster.urls():
                cluster.ok("tenant:t", "POST", "/v1/acks", {"queries": ["q"], "cursor": cursor}, url=url)
                cluster.ok("operator", "GET", "/v1/programs/p/profile", url=url)
            changes.append(int(cluster.open(None, "GET", "/readyz").getheader("cutwater-gateway-moves")))
        assert changes == sorted(set(changes))
        cluster.restart_by_probes(1)
        assert not any("panicked" in cluster.log(host) for host in (1, 2, 3))


@pytest.mark.bug(275)
def test_scale_names_a_gateway_whose_host_is_down():
    with Operated("--shards", 1, "--gateways", 3) as cluster:
        cluster.await_probe(3, "/stoppable")
        cluster.crash(3)
        eventually(lambda: any(host["health"] == "silent" for host in status(cluster)["hosts"]))
        _, *notes = cluster.cli("scale", "--gateways", 4, check=True).stderr.splitlines()
        assert notes == [f"the one at 127.0.0.3:{cluster.port} does not serve, as its host is down"]
