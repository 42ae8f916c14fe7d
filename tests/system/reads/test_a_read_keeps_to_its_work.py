"""A read with parameters ends within its limit of work, also with a `limit` and a long argument.

The query searches a view a million times by a text of 1 MB that no row has.
"""

import pytest
from harness import Cluster

FILES = {
    "s.dl": ".decl e(t: symbol, s: symbol, n: number)",
    "network.toml": 'sources.s.schema = "s.dl"\nviews.e = { from = "s.e", tenant_column = "t" }',
}
RULES = (
    ".param u: symbol .decl q(n: number) .output q"
    " q(c) :- long = cat(u, u, u, u), c = count : { i = range(0, 1000000), !e(_, long, i) }."
)


@pytest.mark.bug(1052)
def test_a_read_keeps_to_its_work():
    with Cluster(FILES) as cluster:
        cluster.write("s", insert={"e": [["t", "a", 1]]})
        cluster.register("t", "p", RULES)
        body = {"args": {"u": "y" * 250_000}, "limit": 1}
        status, answer = cluster.once("tenant:t", "POST", "/v1/queries/p/read", body, timeout=30)
        assert status in (200, 429), answer
