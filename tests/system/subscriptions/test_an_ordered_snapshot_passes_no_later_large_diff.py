"""With `hold_above`, an ordered snapshot is of the order's own cut, or does not come at all.

A snapshot is ordered, and a producer then clears 1,000 rows by mistake. A revision breaks the subscription's other
query, which is replaced. Or else the subscription waits for that query when the order comes.
"""

import pytest
from harness import Cluster, events, eventually
from harness.steps import is_served, numbers, run

NETWORK = """sources.s.schema = "s.dl"
views.waiver = { from = "s.waiver", public = true }
"""
OLD_VIEW = 'views.old = { from = "s.other", public = true }'
HEAD = ".decl q(n: number) .output q "
PATH = "/v1/subscriptions/x"


def begin(cluster):
    cluster.register("t", "a", HEAD + "q(n) :- waiver(n).")
    cluster.register("t", "b", HEAD + "q(n * n) :- old(n).")
    cluster.write("s", insert={"waiver": numbers(1000)})
    cluster.ok("tenant:t", "PUT", PATH, {"queries": ["a", "b"], "hold_above": 5})
    with cluster.open("tenant:t", "GET", PATH + "/events") as response:
        cluster.ok("tenant:t", "POST", PATH + "/acks", {"cursor": next(events(response))[1]})


def order_and_make_a_mistake(cluster):
    cluster.ok("tenant:t", "POST", PATH + "/resnapshot")
    assert is_served(cluster, cluster.write("s"), "a")
    assert is_served(cluster, cluster.write("s"), "a")
    assert is_served(cluster, cluster.write("s", clear=["waiver"]), "a")


def revise(cluster, old_view):
    cluster.define({"network.toml": NETWORK + 'views.new = { from = "s.other", public = true }\n' + old_view})
    run(cluster, "apply", cluster.folder / "network.toml", "--break-queries")


def until_held(cluster):
    """How many waivers each snapshot has before a diff is held, and how many rows that has."""
    sizes = []
    with cluster.open("tenant:t", "GET", PATH + "/events?after=acked&replay=true") as response:
        for kind, _, event in events(response):
            assert kind != "error", event
            if kind == "waiting" and event["code"] == "held":
                return sizes, event["rows"]
            if kind == "snapshot":
                assert "a" in event["changes"], f"the delete of 1,000 rows was not held: {event}"
                sizes.append(len(event["changes"]["a"]["insert"]))
    pytest.fail("the stream has ended")


@pytest.mark.bug(1104)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_an_ordered_snapshot_passes_no_later_large_diff(trigger):
    with Cluster({"s.dl": ".decl waiver, other(n: number)", "network.toml": NETWORK + OLD_VIEW}) as cluster:
        begin(cluster)
        order_and_make_a_mistake(cluster)
        revise(cluster, "" if trigger else OLD_VIEW)
        cluster.ok("tenant:t", "PUT", "/v1/queries/b?replace=true", HEAD + "q(n) :- new(n).")

        assert until_held(cluster) == ([1000], 1000)


@pytest.mark.bug(1104)
@pytest.mark.parametrize("failure", ["overflow", "revision"])
def test_an_order_that_comes_during_a_wait_lapses(failure):
    with Cluster({"s.dl": ".decl waiver, other(n: number)", "network.toml": NETWORK + OLD_VIEW}) as cluster:
        begin(cluster)
        if failure == "overflow":
            cluster.write("s", insert={"other": [[2**62]]})
        else:
            revise(cluster, "")
        eventually(lambda: cluster.call("tenant:t", "GET", "/v1/queries/b/answer")[0] == 409)
        order_and_make_a_mistake(cluster)
        if failure == "overflow":
            cluster.write("s", clear=["other"])
        else:
            cluster.ok("tenant:t", "PUT", "/v1/queries/b?replace=true", HEAD + "q(n) :- new(n).")
        eventually(lambda: cluster.call("tenant:t", "GET", "/v1/queries/b/answer")[0] == 200)

        assert until_held(cluster) == ([], 1000)
        with cluster.send("tenant:t", "GET", PATH + "/events?after=resnapshot&notices=false") as response:
            assert response.status == 410

        cluster.ok("tenant:t", "POST", PATH + "/resnapshot")
        with cluster.open("tenant:t", "GET", PATH + "/events?after=resnapshot") as response:
            assert next(kind for kind, cursor, _ in events(response) if cursor) == "snapshot"
