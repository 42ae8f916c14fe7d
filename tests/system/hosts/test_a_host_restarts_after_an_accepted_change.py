"""No change is accepted that a host's open files are known not to allow, and none keeps a host from restarting."""

import pytest
from harness import Cluster, eventually
from harness.faults import limit
from harness.steps import run, status

pytestmark = [pytest.mark.bug(559), pytest.mark.no_handicap("few-files", reason="the limit is the subject")]


def network(sources):
    view = 'views.item = { from = "s0.item", public = true }\n'
    return view + "".join(f'sources.s{n}.schema = "s.dl"\n' for n in range(sources))


FILES = {"s.dl": ".decl item(key: number)", "network.toml": network(1), "20.toml": network(20), "50.toml": network(50)}


def assert_refused(done, host):
    assert done.returncode == 1 and "open files" in done.stderr and host in done.stderr, done.stderr


def test_what_would_outgrow_the_limit_is_refused_and_the_rest_restarts():
    with limit(Cluster(FILES), "-n", 1024) as cluster:
        for change in ["apply", cluster.folder / "50.toml"], ["scale", "--gateways", 200], ["reshard", 100]:
            assert_refused(cluster.cli(*change), "is 1024")
        run(cluster, "apply", cluster.folder / "20.toml")
        cluster.stop()
        cluster.start()
        assert cluster.write("s19", insert={"item": [[1]]}) == 1
        assert "this cluster needs" not in cluster.log()


def test_the_lowest_limit_of_any_host_counts():
    with Cluster(FILES, hosts=3) as cluster:
        limit(cluster, "-n", 1024).launch(4, join=True)
        eventually(lambda: [host["processes"] is not None for host in status(cluster)["hosts"]] == [True] * 4)
        assert_refused(cluster.cli("apply", cluster.folder / "50.toml"), cluster.address(4))


def test_a_host_whose_cluster_has_outgrown_its_limit_starts_and_takes_what_adds_nothing():
    with Cluster(FILES) as cluster:
        run(cluster, "apply", cluster.folder / "50.toml")
        cluster.stop()
        limit(cluster, "-n", 64).launch()
        assert cluster.ups.pop(1).wait(60) == 1
        limit(cluster, "-n", 1024).start()
        assert cluster.write("s49", insert={"item": [[1]]}) == 1
        assert "and the limit is 1024" in cluster.log()
        run(cluster, "apply", cluster.folder / "20.toml", "--drop-facts")
