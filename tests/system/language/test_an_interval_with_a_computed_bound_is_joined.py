"""A number between two bounds is joined, also if one is computed. The control reads that bound from a column."""

import pytest
from harness import Cluster

FILES = {
    "s.dl": ".decl block(first: number, size: number, end: number)\n.decl address(ip: number)\n",
    "network.toml": """sources.s.schema = "s.dl"
views.block = { from = "s.block", public = true }
views.address = { from = "s.address", public = true }
quotas.default.work = 1_000_000
""",
}
RULE = ".decl q(ip: number) .output q q(ip) :- block(first, _size, _end), address(ip), first <= ip, ip < %s."
ROWS = 3000


@pytest.mark.bug(352)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_an_interval_with_a_computed_bound_is_joined(trigger):
    with Cluster(FILES, "--replicas", 1) as cluster:
        cluster.register("t", "q", RULE % ("first + _size" if trigger else "_end"))
        position = cluster.write("s", insert={"block": [[8 * n, 4, 8 * n + 4] for n in range(ROWS)]})
        assert cluster.ok("tenant:t", "GET", f"/v1/queries/q/answer?at_least=s:{position}")["rows"] == []
        position = cluster.write("s", insert={"address": [[8 * n + 1] for n in range(ROWS)]})
        status, answer = cluster.call("tenant:t", "GET", f"/v1/queries/q/answer?at_least=s:{position}", patience=120)
        assert status == 200, f"the query has ended: {answer}"
        assert len(answer["rows"]) == ROWS
