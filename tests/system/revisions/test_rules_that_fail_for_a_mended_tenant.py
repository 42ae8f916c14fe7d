"""A revision that fails for a tenant who is being served is refused at once, though that tenant has lately waited."""

import pytest
from harness import Cluster, eventually
from harness.steps import is_served, status

MAX = 2**63 - 1
FILES = {
    "network.toml": """sources.s.schema = "s.dl"
        programs.p = { rules = "p.dl", inputs.e = "s.e" }
        views.o = { from = "p.o", tenant_column = "t" }""",
    "s.dl": ".decl e(t: symbol, x: number)",
    "p.dl": ".decl e, o(t: symbol, x: number) .input e .output o o(t, x + 1) :- e(t, x).",
}


@pytest.mark.bug(373)
def test_rules_that_fail_for_a_mended_tenant_are_refused_before_the_timeout():
    with Cluster(FILES) as cluster:
        cluster.register("t", "q", ".decl a(x: number) .output a a(x) :- o(_, x).")
        cluster.write("s", insert={"e": [["t", MAX], ["t", MAX - 1]]})
        eventually(lambda: status(cluster)["programs"][0].get("waiting_tenants"))
        assert is_served(cluster, cluster.write("s", delete={"e": [["t", MAX]]}))

        cluster.define({"p.dl": FILES["p.dl"].replace("x + 1", "x + 2")})
        applied = cluster.cli("apply", cluster.folder / "network.toml", "--timeout", "60s")
        assert applied.returncode == 1 and "`t` of the program `p` did not catch up, as its rows" in applied.stderr
