"""A runaway in rows that tenants share stops only the tenant that demands them.

50 tenants have a small `hi`, and one then writes a huge one. Its work is done by a sieve, follows from an input
that only a demand drops, or counts up in a recursion's domain.
"""

import pytest
from harness import Cluster, eventually
from harness.steps import read, status

SCHEMA = ".decl lo, hi(t: symbol, x: number) .decl c(k: number, y: number)\n"
SIEVE = "o(t, n) :- hi(t, y), k = y % 2, n = count : { c(k, z), i = range(0, y), i * 3 = z * z }."
INPUT = "o(t, x) :- lo(t, x). o(t, n) :- o(t, _), hi(t, h), n = count : { _i = range(0, h) }."
DOMAIN = "o(t, x) :- lo(t, x). o(t, y + 1) :- o(t, y), hi(t, h), y < h, 0 <= count : { c(_, z), z < y }."
TENANTS = ["t", "bad", *(f"t{n}" for n in range(48))]


@pytest.mark.parametrize(
    "rules",
    [
        pytest.param(SIEVE, id="sieve", marks=pytest.mark.bug(1473)),
        pytest.param(INPUT, id="input", marks=pytest.mark.bug(1474)),
        pytest.param(DOMAIN, id="domain", marks=pytest.mark.bug(1475)),
    ],
)
def test_a_runaway_in_shared_rows_has_a_tenant(rules):
    files = {
        "s.dl": SCHEMA,
        "p.dl": SCHEMA + ".input lo, hi, c .decl o(t: symbol, n: number) .output o\n" + rules,
        "network.toml": """sources.s.schema = "s.dl"
programs.p = { rules = "p.dl", inputs = "s.*", memory = "64MiB" }
views.o = { from = "p.o", tenant_column = "t" }
""",
    }
    with Cluster(files) as cluster:

        def program():
            return status(cluster)["programs"][0]

        cluster.register("t", "q", ".decl a(n: number) .output a a(n) :- o(_, n).")
        common = [[k, y] for k in (0, 1) for y in range(40)]
        rows = {"lo": [[t, 0] for t in TENANTS], "hi": [[t, 5] for t in TENANTS], "c": common}
        assert read(cluster, cluster.write("s", insert=rows))[0] == 200
        position = cluster.write("s", insert={"hi": [["bad", 10**9]]})
        eventually(lambda: program().get("failure") or program().get("waiting_tenants"), 120)
        assert not program().get("failure"), "the program has failed for all"
        assert read(cluster, position)[0] == 200
