"""A read that meets a document twice pays only for the members that it comes to, and no memory for their table.

A user wants two ports of each of many documents, and both are near the front of a long array.
"""

import pytest
from harness import Cluster

RULE = """.param u: number
.decl o(k: number, p: number) .output o
o(k, p) :- want(t, u, k, p), page(t, k, d), p = json_number(json_each(d, "/Ports"), "")."""


@pytest.mark.bug(1476)
@pytest.mark.parametrize(
    ("pages", "ports", "quota"), [(400, 5000, ""), (100, 1000, 'quotas.t.memory = "4MiB"')], ids=["work", "memory"]
)
def test_a_read_that_finds_a_member_early_builds_no_table(pages, ports, quota):
    files = {
        "s.dl": ".decl page(t: symbol, k: number, d: json) .decl want(t: symbol, u: number, k: number, p: number)",
        "network.toml": 'sources.s.schema = "s.dl"\nviews.page = { from = "s.page", tenant_column = "t" }\n'
        'views.want = { from = "s.want", tenant_column = "t" }\n' + quota,
    }
    with Cluster(files, "--replicas", 1) as cluster:
        cluster.register("t", "q", RULE)
        documents = [["t", k, {"k": k, "Ports": list(range(ports))}] for k in range(pages)]
        cluster.write("s", insert={"page": documents, "want": [["t", 1, k, p] for k in range(pages) for p in (22, 80)]})
        status, answer = cluster.call("tenant:t", "POST", "/v1/queries/q/read", {"args": {"u": 1}}, patience=20)
        assert status == 200 and len(answer["rows"]) == 2 * pages, answer
