"""Whether a write ends a query with a computed bound does not depend on the queries that its tenant once had."""

import pytest
from harness import Cluster
from harness.steps import read

FILES = {
    "s.dl": ".decl block(first: number, size: number)\n.decl address(kind: number, ip: number)\n",
    "network.toml": """sources.s.schema = "s.dl"
views.block = { from = "s.block", public = true }
views.address = { from = "s.address", public = true }
quotas.default.work = 1_000_000
""",
}
RULE = ".decl q(ip: number) .output q q(ip) :- address(%d, ip), block(first, size), first <= ip, ip < %s."
SMALL = ["first + size * 2", "first + size / 2", "first + 2 ^ size", "first + max(size, 3)", "first + min(size, 3)"]
ROWS = 2000
ADDRESSES = {"insert": {"address": [[0, 8 * n + 1] for n in range(ROWS)]}}


def prepare(cluster, small):
    cluster.write("s", insert={"block": [[8 * n, 4] for n in range(ROWS)]})
    for n, bound in enumerate(SMALL[:small]):
        add(cluster, f"small{n}", RULE % (1, bound))


def add(cluster, name, text):
    cluster.register("t", name, text)
    assert read(cluster, cluster.write("s", clear=["address"]), name)[0] == 200


@pytest.mark.parametrize("small", [4, 3])
def test_a_query_that_came_after_deleted_ones_fares_as_in_its_preview(small):
    with Cluster(FILES) as cluster:
        prepare(cluster, small)
        add(cluster, "q", RULE % (0, "first + size"))
        for n in range(small):
            cluster.ok("tenant:t", "DELETE", f"/v1/queries/small{n}")
        assert read(cluster, cluster.write("s", clear=["address"]))[0] == 200
        broken = cluster.ok("operator", "POST", "/v1/ask", {"suppose": {"s": ADDRESSES}})["broken"]
        status, answer = read(cluster, cluster.write("s", **ADDRESSES))
        assert (status != 200) == bool(broken), f"the preview listed {broken}, and the query answers {status}"
