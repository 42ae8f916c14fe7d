"""A revision whose rules fail for a tenant that is served again is discarded without waiting for its timeout."""

import pytest
from harness import Cluster, eventually
from harness.steps import apply, is_served, status

MAX = 2**63 - 1
E = ".decl e(t: symbol, x: number)\n"
RULES = E + ".input e .decl o(t: symbol, x: number) .output o o(t, x + %d) :- e(t, x)."
FILES = {
    "network.toml": """sources.s.schema = "s.dl"
        programs.p = { rules = "p.dl", inputs.e = "s.e" }
        views.o = { from = "p.o", tenant_column = "t" }""",
    "s.dl": E,
    "p.dl": RULES % 1,
}


@pytest.mark.bug(373)
def test_it_keeps_no_other_revision_out():
    with Cluster(FILES) as cluster:
        cluster.register("t", "q", ".decl a(x: number) .output a a(x) :- o(_, x).")
        cluster.write("s", insert={"e": [["t", MAX]]})
        eventually(lambda: status(cluster)["programs"][0].get("waiting_tenants"))
        position = cluster.write("s", delete={"e": [["t", MAX]]}, insert={"e": [["t", MAX - 1]]})
        eventually(lambda: is_served(cluster, position))

        cluster.define({"p.dl": RULES % 2})
        applied = cluster.cli("apply", cluster.folder / "network.toml", "--timeout", "1h", timeout=50)
        assert applied.returncode == 1 and "its rows fail the new rules" in applied.stderr, applied
        apply(cluster, {"p.dl": RULES % 0})
