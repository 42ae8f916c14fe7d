"""The first hosts go on from snapshots of their volumes, from before their log servers moved to later hosts."""

import pytest
from harness import eventually
from harness.folders import do_without, reseal
from harness.hosts import Hosts

FIRST, LATER = (1, 2, 3), (4, 5, 6)
REFUSES = "has another history of this cluster"
FEW_NODES = "--replicas", 1
"""With a gateway and four evaluators, a new host is as busy as the cut log's, and a source's server may go to those."""


def go_on_from_before_the_moves(cluster):
    cluster.add()
    cluster.stop()
    for host in FIRST:
        cluster.copy(host)
    cluster.start()
    cluster.join(*LATER)
    cluster.outlast(*FIRST)
    cluster.stop()

    for host in FIRST:
        cluster.put_back(host)
    reseal(cluster, *FIRST)
    cluster.keys, cluster.flags[1] = [1], "1h"
    cluster.start()
    cluster.add()


@pytest.mark.bug(167, 213)
def test_no_host_takes_the_catalog_of_the_other_history():
    with Hosts() as cluster:
        go_on_from_before_the_moves(cluster)
        cluster.stop()

        # Alone beside all the later hosts, it has heard of their moves and of nothing else.
        cluster.join(*LATER)
        cluster.launch(1)
        cluster.await_warning(1, REFUSES)
        assert cluster.nodes("log", 1)
        assert cluster.once("tenant:t", "GET", "/v1/queries/q/answer", url=cluster.url(1), timeout=5)[0] in (None, 503)

        cluster.launch(2), cluster.launch(3)
        for host in 2, 3:
            cluster.await_warning(host, REFUSES)
        cluster.add(2)
        cluster.assert_serves_all(*FIRST)

        # An empty replacement hears both, and goes with those at the places that it was told.
        cluster.settle()
        cluster.empty(1)
        cluster.launch(1)
        eventually(lambda: cluster.nodes("log", 1))
        cluster.add(1)
        cluster.assert_serves_all(*FIRST)
        assert all(cluster.nodes("log", host) for host in FIRST + LATER)


@pytest.mark.bug(167)
def test_an_empty_host_follows_no_lone_leftover_of_the_other_history():
    with Hosts() as cluster:
        go_on_from_before_the_moves(cluster)
        cluster.settle()
        cluster.empty(1)
        cluster.join(4)
        cluster.launch(1)
        cluster.add(1)
        cluster.assert_serves_all(1)
        assert cluster.nodes("log", 1)


def go_back_to_before_a_drain(cluster, servers):
    """Only the host that has taken the last log server runs on. That server has the highest id, and so dials nobody."""

    def is_well():
        report = cluster.ok("operator", "GET", "/v1/status")
        return all(it["health"] == "healthy" for it in report["hosts"] + report["nodes"])

    first = range(1, servers + 1)
    cluster.add()
    # Nothing is to move by itself. The new host would get an evaluator's only copy, or be avoided after the outage.
    quick, cluster.flags[1] = cluster.flags[1], "1h"
    cluster.stop()
    cluster.start()
    cluster.join(servers + 1)
    # The copies are to know the new host, and each host saves the catalog in its own time.
    eventually(lambda: len({(cluster.data(host) / "catalog").read_bytes() for host in (*first, servers + 1)}) == 1)
    cluster.stop(*first)
    for host in first:
        cluster.copy(host), cluster.launch(host)
    cluster.flags[1] = quick
    eventually(is_well)
    assert cluster.cli("drain", f"127.0.0.{servers}").returncode == 0
    cluster.add()
    assert cluster.nodes("log", servers + 1)
    cluster.crash(*first)
    for host in first:
        cluster.put_back(host)
    reseal(cluster, *first)
    return first


@pytest.mark.bug(261)
@pytest.mark.parametrize(
    ("servers", "is_lost"), [(3, False), (6, False), (6, True)], ids=["registry", "source", "empty"]
)
def test_hosts_that_have_gone_back_to_before_a_drain_first_hear_the_host_that_runs_on(servers, is_lost):
    with Hosts("--log-servers", servers, *FEW_NODES, hosts=servers) as cluster:
        first = go_back_to_before_a_drain(cluster, servers)
        if is_lost:
            cluster.empty(servers)
        for host in first:
            cluster.launch(host)
        status, answer = cluster.offer(3, 1, patience=20)
        assert status in (None, 503) or answer["position"] == 3, "a position is confirmed twice"
        for host in first:
            status, answer = cluster.once("tenant:t", "GET", "/v1/queries/q/answer", url=cluster.url(host), timeout=1)
            assert status in (None, 503) or [2] in answer["rows"], "a query is answered from the old rows"
        if servers == 6:
            cluster.await_warning(1, "Nothing has been changed")
        if servers == 6 and not is_lost:
            cluster.await_warning(6, "has moved to 127.0.0.7")


@pytest.mark.bug(261)
def test_a_leftover_host_with_the_server_of_a_source_keeps_nobody_waiting():
    with Hosts("--log-servers", 6, *FEW_NODES, hosts=6) as cluster:
        first = go_back_to_before_a_drain(cluster, 6)
        cluster.stop(7)
        cluster.keys, cluster.flags[1] = [1], "1h"
        for host in first:
            cluster.launch(host)
        do_without(cluster, [7], FIRST)
        cluster.add()
        cluster.stop()

        cluster.join(7)
        cluster.empty(6)
        # A registry that stays in recovery asks the hosts for a later catalog.
        cluster.launch(1)
        cluster.await_warning(1, "waits to hear from")
        for host in first[1:]:
            cluster.launch(host)
        cluster.add(6)
        cluster.assert_serves_all(*first)
