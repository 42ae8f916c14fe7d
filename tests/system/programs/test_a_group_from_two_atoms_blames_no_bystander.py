"""A runaway in a shared aggregate is blamed only on the tenant whose rows, together, demand its group.

50 tenants have some of those rows: the lower bound, or the large upper bound without the switch. One more has all.
In `condition`, only a negation keeps the others from it.
"""

import re

import pytest
from harness import Cluster
from harness.steps import read

SCHEMA = ".decl lo, hi(t: symbol, x: number) .decl on(t: symbol)\n"
RULES = {
    "two_atoms": "o(t, n) :- hi(t, y), lo(t, x), n = count : { _i = range(x, y) }.",
    "switch": "o(t, n) :- hi(t, y), on(t), n = count : { _i = range(0, y) }. o(t, x) :- lo(t, x).",
    "condition": "o(t, n) :- hi(t, y), !lo(t, 0), n = count : { _i = range(0, y) }. o(t, 0) :- on(t).",
    "control": "o(t, n) :- lo(t, x), hi(t, y), n = count : { _i = range(x, y) }.",
}
OPEN = [pytest.mark.known_issue(1501, match="bystanders were set aside"), pytest.mark.slow]
TENANTS = [f"t{n}" for n in range(50)]


@pytest.mark.bug(1470)
@pytest.mark.parametrize("case", ["two_atoms", "switch", "control", pytest.param("condition", marks=OPEN)])
def test_a_group_from_two_atoms_blames_no_bystander(case):
    files = {
        "s.dl": SCHEMA,
        "p.dl": SCHEMA + ".input lo, hi, on .decl o(t: symbol, n: number) .output o\n" + RULES[case],
        "network.toml": 'sources.s.schema = "s.dl"\nprograms.p = { rules = "p.dl", inputs = "s.*", memory = "64MiB" }\n'
        'views.o = { from = "p.o", tenant_column = "t" }\n',
    }
    with Cluster(files) as cluster:
        check = cluster.cli("check", cluster.folder / "network.toml")
        assert "tenants apart" not in check.stdout + check.stderr
        cluster.register("t0", "q", ".decl a(n: number) .output a a(n) :- o(_, n).")
        hi = [[t, 10**9 if case in ("switch", "condition") else 5] for t in TENANTS]
        rows = {
            "lo": [[t, int(case == "condition" and t == "bad")] for t in [*TENANTS, "bad"]],
            "hi": hi,
            "on": [["bad"]],
        }
        assert read(cluster, cluster.write("s", insert=rows), tenant="t0")[0] == 200
        position = cluster.write("s", insert={"hi": [["bad", 10**9]]})
        assert read(cluster, position, tenant="t0", patience=120)[0] == 200
        named = set(re.findall(r'(?:too much work|memory|turn).* tenant="(\w+)"', cluster.log()))
        assert named <= {"bad"}, f"bystanders were set aside: {sorted(named)}"
