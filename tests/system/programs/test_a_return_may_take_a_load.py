"""A tenant returns, though its rows take billions of units of work as one change and few from scratch."""

import pytest
from harness import Cluster, eventually
from harness.steps import read, status

ROWS = 60_000
SCHEMA = ".decl vm, patched, db, size(t: symbol, n: number)\n"
FILES = {
    "network.toml": """sources.s.schema = "s.dl"
        views.risk = { from = "p.risk", tenant_column = "t" }
        [programs.p]
        rules = "p.dl"
        inputs = { vm = "s.vm", patched = "s.patched", db = "s.db", size = "s.size" }
        tenant_turn = "0s"
        """,
    "s.dl": SCHEMA,
    "p.dl": SCHEMA
    + """.input vm, patched, db, size .decl risk(t: symbol, vm: number, db: number) .output risk
        risk(t, v, d) :- vm(t, v), !patched(t, v), db(t, d).
        risk(t, n * 1024, 7) :- size(t, n).""",
}


@pytest.mark.bug(321)
@pytest.mark.timeout(300)
@pytest.mark.parametrize("workers", [1, 2])
def test_a_return_that_is_too_much_for_one_change_is_exact_for_all(workers):
    with Cluster(FILES | {"network.toml": FILES["network.toml"] + f"workers = {workers}"}) as cluster:

        def answer(tenant, position):
            code, body = read(cluster, position, tenant=tenant, patience=90, timeout=5)
            assert code == 200, f"{tenant} still waits"
            return sorted(vm for [vm] in body["rows"])

        for tenant in ("acme", "other"):
            cluster.register(tenant, "q", ".decl q(vm: number) .output q q(v) :- risk(_, v, 7).")
        rows = [["acme", n] for n in range(ROWS)]
        assert answer("acme", cluster.write("s", insert={"db": rows, "size": [["other", 1], ["other", 2]]})) == []
        assert answer("acme", cluster.write("s", insert={"vm": rows, "patched": rows[1:]})) == [0]

        bad = {"size": [["acme", 2**62]]}
        cluster.write("s", insert=bad)
        eventually(lambda: status(cluster)["programs"][0].get("waiting_tenants"), 60)
        position = cluster.write("s", delete=bad | {"patched": rows[1:2]})
        assert (answer("acme", position), answer("other", position)) == ([0, 1], [1024, 2048])

        # A row that the stream had been given twice would now stay.
        position = cluster.write("s", delete={"size": [["other", 1]], "vm": rows[:1]})
        assert (answer("acme", position), answer("other", position)) == ([1], [2048])
        cluster.crash()
        cluster.start()
        assert (answer("acme", position), answer("other", position)) == ([1], [2048])
