"""A subscription's acknowledgement is refused, like a watch's, if one of its queries has no answer at that cursor."""

import pytest
from harness import Cluster, events
from harness.steps import await_failure

T, S = "tenant:t", "/v1/subscriptions/s"
MAX = 2**63 - 1
FILES = {
    "network.toml": """sources.s.schema = 's.dl'
programs.p = { rules = ['s.dl', 'p.dl'], inputs.f = 's.f' }
views.f = { from = 's.f', public = true }
views.o = { from = 'p.o', public = true }""",
    "s.dl": ".decl f(x: number)",
    "p.dl": ".input f .decl o(n: number) .output o o(n) :- n = sum x : { f(x) }.",
}


@pytest.mark.bug(327)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_subscription_takes_no_acknowledgement_that_it_cannot_serve(trigger):
    acks, named = (f"{S}/acks", {}) if trigger else ("/v1/acks", {"queries": ["f", "o"]})
    with Cluster(FILES) as cluster:
        for view in "fo":
            cluster.register("t", view, f".decl q(n: number) .output q q(n) :- {view}(n).")
        cluster.ok(T, "PUT", S, {"queries": ["f", "o"]})
        cluster.write("s", insert={"f": [[1]]})
        good = cluster.ok(T, "GET", "/v1/queries/o/answer?at_least=s:1")["cursor"]
        cluster.ok(T, "POST", acks, {"cursor": good} | named)

        cluster.write("s", insert={"f": [[MAX]]})
        await_failure(cluster)
        within = cluster.ok(T, "GET", "/v1/queries/f/answer?at_least=s:2")["cursor"]
        status, _ = cluster.call(T, "POST", acks, {"cursor": within} | named)
        cluster.write("s", delete={"f": [[MAX]]})
        cluster.ok(T, "GET", "/v1/queries/o/answer?at_least=s:3")

        response = cluster.open(T, "GET", f"{S}/events?after=acked" if trigger else "/v1/watch?queries=f,o&after=acked")
        assert response.status == 200, f"the acknowledgement got {status}, and `after=acked` got {response.read()}"
        assert next(kind for kind, _, _ in events(response) if kind in ("diff", "error")) == "diff"


def test_a_cursor_is_acknowledged_though_one_of_its_queries_has_been_deleted_since():
    with Cluster(FILES) as cluster:
        for name in "ab":
            cluster.register("t", name, ".decl q(n: number) .output q q(n) :- o(n).")
        cluster.ok(T, "PUT", S, {"queries": "*"})
        cursor = cluster.ok(T, "GET", "/v1/queries/a/answer")["cursor"]
        cluster.ok(T, "DELETE", "/v1/queries/b")
        cluster.ok(T, "GET", "/v1/queries/a/answer")
        cluster.ok(T, "POST", f"{S}/acks", {"cursor": cursor})
        assert cluster.ok(T, "GET", S)["acked"] == cursor
