"""A tenant that runs away just as another returns has a turn, though that return takes a load."""

import pytest
from harness import Cluster, eventually
from harness.steps import is_served, status

SCHEMA = ".decl vm, patched, db, size, spin(t: symbol, n: number)\n"
FILES = {
    "network.toml": """sources.s.schema = "s.dl"
        views.o = { from = "p.o", tenant_column = "t" }
        [programs.p]
        rules = "p.dl"
        inputs = { vm = "s.vm", patched = "s.patched", db = "s.db", size = "s.size", spin = "s.spin" }
        tenant_turn = "0s"
        """,
    "s.dl": SCHEMA,
    "p.dl": SCHEMA
    + """.input vm, patched, db, size, spin .decl risk, o(t: symbol, vm: number, db: number) .output o
        risk(t, v, d) :- vm(t, v), !patched(t, v), db(t, d).
        risk(t, n * 1024, 7) :- size(t, n).
        o(t, v, 7) :- risk(t, v, 7).
        o(t, v, d) :- risk(t, v, d), spin(t, x), i = range(0, x), i band 1 = 2.""",
}


@pytest.mark.bug(450)
@pytest.mark.slow
@pytest.mark.timeout(400)
def test_a_runaway_beside_a_return_has_its_turn():
    def waiting():
        return [it["tenant"] for it in status(cluster)["programs"][0].get("waiting_tenants", [])]

    with Cluster(FILES, "--pace", "3s") as cluster:
        cluster.register("t", "q", ".decl q(vm: number) .output q q(v) :- o(_, v, 7).")
        rows = [["acme", n] for n in range(5000)]
        # A large step joins from a table that dwarfs the others. From `db`, that pairs all its rows with all of `vm`.
        dbs = [["acme", n] for n in range(40 * len(rows))]
        for insert in {"db": dbs, "size": [["t", 1], ["third", 1]]}, {"vm": rows, "patched": rows}:
            assert is_served(cluster, cluster.write("s", insert=insert), patience=90)
        bad = {"size": [["acme", 2**62]]}
        assert is_served(cluster, cluster.write("s", insert=bad), patience=90)
        eventually(lambda: waiting() == ["acme"], 60)
        # The trial of this cut ends before the next is taken, which is then that of the return.
        assert is_served(cluster, cluster.write("s", delete=bad), patience=90)
        position = cluster.write("s", insert={"spin": [["third", 2**63 - 1]]})
        assert is_served(cluster, position, patience=60, timeout=2), "another tenant waits"
        eventually(lambda: waiting() == ["third"], 60)
        assert "loads again, as a return" in cluster.log()
        assert "takes too much work" not in cluster.log()
