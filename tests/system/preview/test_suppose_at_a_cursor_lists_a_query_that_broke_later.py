"""`suppose` at a cursor goes by that cut's network, and by the queries that had yet to fail there."""

import pytest
from harness import Cluster
from harness.steps import ended, read, run

BASE, X, VIEW = (
    'sources.s.schema = "s.dl"\n',
    'sources.x.schema = "s.dl"\n',
    'views.old = { from = "%s.item", public = true }\n',
)
RULES = ".decl q(n: number) .output q q(n) :- old(n)."


@pytest.mark.bug(440)
@pytest.mark.parametrize(
    "later",
    [BASE, BASE + X, BASE + VIEW % "s"],
    ids=["source-removed", "view-removed", "view-moved"],
)
def test_suppose_at_a_cursor_lists_a_query_that_broke_later(later):
    with Cluster({"s.dl": ".decl item(n: number)\n", "network.toml": BASE + X + VIEW % "x"}) as cluster:
        cluster.register("t", "q", RULES)
        cluster.write("x", insert={"item": [[7]]})
        cursor = cluster.ok("tenant:t", "GET", "/v1/queries/q/answer?at_least=x:1")["cursor"]
        question = {"suppose": {"x": {"insert": {"item": [[8]]}}}, "cursor": cursor}
        before = cluster.ok("operator", "POST", "/v1/ask", question)
        assert before["queries"]
        cluster.define({"network.toml": later})
        run(cluster, "apply", cluster.folder / "network.toml", "--break-queries", "--drop-facts")
        after = cluster.ok("operator", "POST", "/v1/ask", question)
        assert after == before, f"{before['queries']} has become {after['queries']}, with broken {after['broken']}"


@pytest.mark.bug(440)
def test_suppose_lists_a_query_only_at_the_cuts_before_it_failed():
    with Cluster({"s.dl": ".decl item(n: number)\n", "network.toml": BASE + VIEW % "s"}) as cluster:
        cluster.register("t", "q", RULES.replace("q(n) :-", "q(2 * n) :-"))
        cluster.register("t", "r", RULES)

        def listed(position):
            question = {"suppose": {"s": {"insert": {"item": [[8]]}}}, "cursor": cursors[position]}
            found = cluster.ok("operator", "POST", "/v1/ask", question)
            return [it["query"] for it in found["queries"]], found["broken"]

        cursors = {1: read(cluster, cluster.write("s", insert={"item": [[7]]}), "r")[1]["cursor"]}
        cursors[2] = read(cluster, cluster.write("s", insert={"item": [[2**63 - 1]]}), "r")[1]["cursor"]
        assert ended(cluster, 2, "q")
        assert listed(1) == (["q", "r"], [])
        assert listed(2) == (["r"], [])
