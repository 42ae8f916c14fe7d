"""An atom with a computed bound takes part in the adaptive join order.

Each zone has one window, and one team owns them all. So an event must look up its zone before its team.
"""

import pytest
from harness import Cluster
from harness.steps import read

ROWS = 2000
FILES = {
    "s.dl": """.decl event(t: symbol, zone: number, team: number, at: number)
.decl window(t: symbol, zone: number, id: number, start: number, length: number)
.decl owns(t: symbol, team: number, id: number)""",
    "network.toml": 'sources.s.schema = "s.dl"\n'
    + "".join(f'views.{v} = {{ from = "s.{v}", tenant_column = "t" }}\n' for v in ("event", "window", "owns"))
    + "quotas.default.work = 1_000_000\n",
}
RULE = """.decl q(zone: number, id: number) .output q
q(zone, id) :- event(_, zone, team, at), window(_, zone, id, start, length), owns(_, team, id), start <= at, %s."""


@pytest.mark.parametrize("bound", ["at < start + length", "(at - start) / length < 1"], ids=["sum", "quotient"])
def test_a_join_with_a_computed_bound_keeps_its_adaptive_order(bound):
    with Cluster(FILES, "--replicas", 1) as cluster:
        cluster.register("t", "q", RULE % bound)
        rows = {"window": [["t", n, n, 100, 50] for n in range(ROWS)], "owns": [["t", 7, n] for n in range(ROWS)]}
        assert read(cluster, cluster.write("s", insert=rows))[0] == 200
        position = cluster.write("s", insert={"event": [["t", n, 7, 120] for n in range(ROWS)]})
        status, answer = read(cluster, position, patience=200)
        assert status == 200, f"the query has ended: {answer}"
        assert len(answer["rows"]) == ROWS
