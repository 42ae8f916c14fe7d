"""A name in a view's `tenant_column` that has no query costs an evaluator about what its rows do.

Tenants write `share(owner, id, peer)` themselves, and a view shows each row to its peer. Every process may take 1 GiB.
A tenant writes 99,000 rows with as many made-up peers, and twice replaces them with others. No node may end, and the
first query of such a peer must find its row.
"""

import pytest
from harness import Cluster
from harness.faults import limit
from harness.steps import read

FILES = {
    "s.dl": ".decl share(owner: symbol, id: number, peer: symbol)",
    "network.toml": """sources.s = { schema = "s.dl", tenant_column = "owner", keys.share = ["owner", "id"] }
views.shared = { from = "s.share", tenant_column = "peer" }""",
}
QUERY = ".decl q(id: number) .output q q(id) :- shared(_, id, _)."


@pytest.mark.bug(1335)
def test_a_tenant_that_names_many_peers_kills_no_evaluator():
    with limit(Cluster(FILES, "--shards", 1), "-d", 1 << 20) as cluster:
        cluster.register("ann", "q", QUERY)
        for turn in range(3):
            position = cluster.write("s", insert={"share": [["big", n, f"{turn}p{n}"] for n in range(99_000)]})
            assert read(cluster, position, tenant="ann")[1]["rows"] == []
        for peer, rows in [("2p7", [[7]]), ("1p7", [])]:
            cluster.register(peer, "q", QUERY)
            assert read(cluster, position, tenant=peer)[1]["rows"] == rows
        assert "a node has ended" not in cluster.log()
