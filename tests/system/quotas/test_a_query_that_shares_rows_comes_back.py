"""A failed query comes back once it fits, also if it shares most of what it needs with its tenant's other queries.

Two queries go through one public view, whose rows take over half of the tenant's `memory`. One overflows for a moment.
"""

import pytest
from harness import Cluster, wait_for

FILES = {
    "s.dl": ".decl pub(x: number, name: symbol) .decl w(t: symbol, n: number)",
    "network.toml": 'sources.s.schema = "s.dl"\nviews.pub = { from = "s.pub", public = true }\n'
    'views.w = { from = "s.w", tenant_column = "t" }\nquotas.t.memory = "4MiB"',
}
A = ".decl q(s: symbol) .output q q(s) :- pub(x, s), x % 5000 = 0."
B = ".decl q(s: symbol, m: number) .output q q(s, n * 2) :- pub(x, s), x % 5000 = 1, w(_, n)."
BAD = {"w": [["t", 2**63 - 1]]}


@pytest.mark.bug(1080)
def test_a_query_that_shares_rows_comes_back():
    with Cluster(FILES) as cluster:

        def answer(name):
            return cluster.call("tenant:t", "GET", f"/v1/queries/{name}/answer")

        public = [[x, f"name-{x}"] for x in range(40_000)]
        cluster.write("s", insert={"pub": public, "w": [["t", 1]]})
        cluster.register("t", "a", A)
        cluster.register("t", "b", B)
        assert [answer(name)[0] for name in "ab"] == [200, 200]
        cluster.write("s", insert=BAD)
        assert answer("b")[1]["temporary"]
        cluster.write("s", delete=BAD)

        is_back, last = wait_for(lambda: answer("b")[0] == 200, 90), answer("b")
        cluster.ok("tenant:t", "PUT", "/v1/queries/b?replace=true", B)
        assert [answer(name)[0] for name in "ab"] == [200, 200], "the two queries fit together"
        assert is_back, f"the query fits, and has not come back: {last}"
