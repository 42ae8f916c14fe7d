"""A subscription's cursor from before a program's failure outlasts the replacement of its query."""

import pytest
from harness import Cluster, events
from harness.steps import await_failure, await_floor

T, S, MAX = "tenant:t", "/v1/subscriptions/s", 2**63 - 1
FILES = {
    "network.toml": """sources.s.schema = 's.dl'
programs.p = { rules = ['s.dl', 'p.dl'], inputs.f = 's.f' }
views.f = { from = 's.f', public = true }
views.o = { from = 'p.o', public = true }""",
    "s.dl": ".decl f(x: number)",
    "p.dl": ".input f .decl o(n: number) .output o o(n) :- n = sum x : { f(x) }.",
}
RULES = ".decl q(n: number) .output q q(n) :- o(n)."


@pytest.mark.parametrize(
    "trigger",
    [pytest.param(True, marks=pytest.mark.bug(326)), pytest.param(False, marks=pytest.mark.slow)],
    ids=["trigger", "control"],
)
def test_a_cursor_from_before_a_failure_outlasts_the_replacement_of_its_query(trigger):
    with Cluster(FILES, "--retention", "3s") as cluster:
        cluster.register("t", "q", RULES)
        cluster.ok(T, "PUT", S, {"queries": ["q"]})
        cluster.write("s", insert={"f": [[1]]})
        cursor = cluster.ok(T, "GET", "/v1/queries/q/answer?at_least=s:1")["cursor"]
        cluster.write("s", insert={"f": [[MAX]]})
        await_failure(cluster)
        cluster.register("t", "new", RULES)
        cluster.ok(T, "PUT", S, {"queries": ["new"]})
        if trigger:
            cluster.ok(T, "DELETE", "/v1/queries/q")
        for _ in range(4):
            await_floor(cluster)
        cluster.write("s", delete={"f": [[MAX]]}, insert={"f": [[2]]})

        response = cluster.open(T, "GET", f"{S}/events?after={cursor}")
        assert response.status == 200, "the cursor is gone"
        event = next(event for kind, _, event in events(response) if kind in ("diff", "error"))
        assert (event["removed"], event["changes"]) == (["q"], {"new": {"insert": [[3]], "delete": []}})


@pytest.mark.slow
@pytest.mark.bug(326)
def test_it_outlasts_the_deletion_of_its_waiting_query_while_another_stays():
    with Cluster(FILES, "--retention", "3s") as cluster:
        cluster.register("t", "q", RULES)
        cluster.register("t", "direct", ".decl q(n: number) .output q q(n) :- f(n).")
        cluster.ok(T, "PUT", S, {"queries": ["q", "direct"]})
        cluster.write("s", insert={"f": [[1]]})
        cursor = cluster.ok(T, "GET", "/v1/queries/q/answer?at_least=s:1")["cursor"]
        cluster.write("s", insert={"f": [[MAX]]})
        await_failure(cluster)
        cluster.ok(T, "DELETE", "/v1/queries/q")
        for _ in range(4):
            await_floor(cluster)
        cluster.write("s", delete={"f": [[MAX]]})
        assert cluster.open(T, "GET", f"{S}/events?after={cursor}").status == 200, "the cursor is gone"
