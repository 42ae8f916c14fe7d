"""A preview counts the deleted queries that are still evaluated for a subscription, and lists none of them."""

import pytest
from harness import Cluster

T = "tenant:t"
FILES = {
    "network.toml": """sources.s.schema = 's.dl'
views.e = { from = 's.e', tenant_column = 't' }
views.f = { from = 's.f', tenant_column = 't' }
quotas.default.rows = 1000""",
    "s.dl": ".decl e, f(t: symbol, x: number)",
}


@pytest.mark.bug(298)
@pytest.mark.parametrize("is_subscribed", [True, False])
def test_a_preview_lists_the_query_that_a_write_ends(is_subscribed):
    rows = [["t", x] for x in range(600)]
    with Cluster(FILES) as cluster:
        cluster.write("s", insert={"e": rows})
        cluster.register("t", "old", ".decl q(x: number) .output q q(x) :- e(_, x).")
        cluster.register("t", "new", ".decl q(x: number) .output q q(x) :- f(_, x).")
        cluster.ok(T, "PUT", "/v1/subscriptions/s", {"queries": ["old", "new"] if is_subscribed else ["new"]})
        cluster.ok(T, "DELETE", "/v1/queries/old")
        assert cluster.ok(T, "GET", "/v1/queries/new/answer")["rows"] == []

        preview = cluster.ok("operator", "POST", "/v1/ask", {"suppose": {"s": {"insert": {"e": [["t", -1]]}}}})
        assert (preview["queries"], preview["broken"]) == ([], [])

        transaction = {"insert": {"f": rows}}
        preview = cluster.ok("operator", "POST", "/v1/ask", {"suppose": {"s": transaction}})
        position = cluster.write("s", **transaction)
        status, answer = cluster.call(T, "GET", f"/v1/queries/new/answer?at_least=s:{position}")
        assert status in (200, 409), answer
        assert [it["query"] for it in preview["broken"]] == (["new"] if status == 409 else []), (
            f"a query that the write would end must be listed as broken: {answer.get('detail')}"
        )
