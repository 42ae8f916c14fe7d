"""At a full restart, a host does not refuse a network file before the others can judge it."""

import pytest
from harness import Cluster, eventually
from harness.operated import FILES
from harness.recovery import is_healthy
from harness.steps import apply

LATER = FILES["network.toml"] + 'views.item = { from = "s.item", public = true }\n'


@pytest.mark.bug(501)
def test_a_host_waits_to_learn_of_a_network_that_was_applied_while_it_was_down():
    with Cluster(FILES, "--shards", 1, "--log-servers", 3, hosts=4) as cluster:
        (spare,) = (host for host in range(1, 5) if not cluster.nodes("log", host))
        others = sorted({1, 2, 3, 4} - {spare})
        cluster.write("s", insert={"item": [[1]]})
        cluster.crash(spare)
        cluster.define({"network.toml": LATER})
        cluster.cli("apply", cluster.folder / "network.toml", check=True)
        cluster.crash(*others)
        cluster.launch(spare)
        eventually(lambda: "never had this network" in cluster.log(spare) or cluster.ups[spare].poll() is not None)
        assert cluster.ups[spare].poll() is None
        for host in others:
            cluster.launch(host)
        assert cluster.write("s", producer="w", seq=1, insert={"item": [[2]]}) == 2

        cluster.crash(spare)
        cluster.define({"network.toml": LATER.replace("views.item", "views.other")})
        cluster.launch(spare)
        assert cluster.ups[spare].wait(60) == 1 and "belongs to another network" in cluster.log(spare)
        del cluster.ups[spare]


@pytest.mark.bug(501)
def test_a_log_host_that_has_missed_a_network_may_start_first():
    with Cluster(FILES, "--shards", 1, hosts=3) as cluster:
        cluster.write("s", producer="w", seq=1, insert={"item": [[1]]})
        eventually(lambda: is_healthy(cluster))
        cluster.crash(3)
        apply(cluster, {"network.toml": LATER})
        cluster.crash()
        cluster.launch(3)
        eventually(lambda: "never had this network" in cluster.log(3) or cluster.ups[3].poll() is not None)
        assert cluster.ups[3].poll() is None
        for host in 1, 2:
            cluster.launch(host)
        assert cluster.write("s", producer="w", seq=2, insert={"item": [[2]]}) == 2
        eventually(lambda: is_healthy(cluster))


def test_log_hosts_that_all_have_a_wrong_network_do_not_wait_for_one_another():
    with Cluster(FILES, "--shards", 1, hosts=3) as cluster:
        eventually(lambda: is_healthy(cluster))
        cluster.stop()
        cluster.define({"network.toml": LATER})
        for host in 1, 2:
            cluster.launch(host)
        for host in 1, 2:
            assert cluster.ups[host].wait(60) == 1 and "belongs to another network" in cluster.log(host)
