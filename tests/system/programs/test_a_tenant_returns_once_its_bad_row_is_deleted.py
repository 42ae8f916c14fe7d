"""A tenant whose bad row has been deleted comes back with the rows that it had. The control's row is not bad.

A turn ends after both its time and its work. With a `tenant_turn` of 1 ms the work decides.
With 15,000 rows, a return has succeeded now and then.
"""

import pytest
from harness import Cluster, eventually, wait_for

ROWS = 150_000
SCHEMA = ".decl vm, patched, db, size(t: symbol, n: number)\n"
RULES = """.input vm, patched, db, size .decl risk(t: symbol, vm: number, db: number) .output risk
risk(t, v, d) :- vm(t, v), !patched(t, v), db(t, d).
risk(t, -1, n * 1024) :- size(t, n)."""
NETWORK = """sources.s.schema = "s.dl"
programs.p.rules = "p.dl"
programs.p.inputs = { vm = "s.vm", patched = "s.patched", db = "s.db", size = "s.size" }
programs.p.tenant_turn = "1ms"
views.risk = { from = "p.risk", tenant_column = "t" }
"""


@pytest.mark.slow
@pytest.mark.parametrize(
    "trigger",
    [pytest.param(True, marks=pytest.mark.bug(321)), False],
    ids=["trigger", "control"],
)
def test_a_tenant_returns_once_its_bad_row_is_deleted(trigger):
    with Cluster({"network.toml": NETWORK, "s.dl": SCHEMA, "p.dl": SCHEMA + RULES}) as cluster:
        cluster.register("acme", "q", ".decl q(vm: number) .output q q(v) :- risk(_, v, 7).")

        def answer(position):
            status, body = cluster.once("tenant:acme", "GET", f"/v1/queries/q/answer?at_least=s:{position}", timeout=5)
            return body["rows"] if status == 200 else None

        rows = [["acme", n] for n in range(ROWS)]
        position = cluster.write("s", insert={"db": rows})
        eventually(lambda: answer(position) == [], 30)
        position = cluster.write("s", insert={"vm": rows, "patched": rows[1:]})
        eventually(lambda: answer(position) == [[0]], 30)

        size = {"size": [["acme", 2**62 if trigger else 2]]}
        cluster.write("s", insert=size)
        if trigger:
            eventually(lambda: "the tenant acme waits" in cluster.cli("status").stdout, 30)
        position = cluster.write("s", delete=size)
        has_come = wait_for(lambda: answer(position) == [[0]], 30)
        stops = cluster.log().count("keeps the other tenants waiting")
        assert has_come, (
            f"the tenant still waits 30 s after its row was deleted; the copies stopped for it {stops} times"
        )
