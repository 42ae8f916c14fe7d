"""Only the tenant at fault waits, also if another rule reads a member of a document that is common to all tenants.

The control differs only in that the harmless rule does not parse the advisory.
"""

import pytest
from harness import Cluster, wait_for
from harness.steps import read, status

DECLARATIONS = """.decl page(t: symbol, d: json) .decl vm(t: symbol, v: number)
    .decl finding(t: symbol, cve: number) .decl advisory(cve: number, d: json)\n"""
RULES = """.input page, vm, finding, advisory .decl o(t: symbol, v: number, u: number, g: number)
    .decl sev(t: symbol, s: symbol) .output o, sev
    o(t, v, u, g) :- page(t, d), vm(t, v), u = json_number(json_each(d, "/U"), ""),
        g = json_number(json_each(d, "/G"), "").
    sev(t, s) :- finding(t, c), advisory(c, d), s = %s."""
NETWORK = """sources.s.schema = "s.dl"
    programs.p = { rules = "p.dl", inputs = "s.*", memory = "32MiB", tenant_turn = "60s" }
    views.o = { from = "p.o", tenant_column = "t" }
    views.sev = { from = "p.sev", tenant_column = "t" }"""


@pytest.mark.bug(1301)
@pytest.mark.parametrize("value", ['json_text(d, "/sev")', "d"], ids=["trigger", "control"])
def test_only_the_tenant_at_fault_waits(value):
    with Cluster({"network.toml": NETWORK, "s.dl": DECLARATIONS, "p.dl": DECLARATIONS + RULES % value}) as cluster:
        cluster.register("good", "q", ".decl a(n: number) .output a a(n) :- n = count : { sev(_, _) }.")
        rows = {"advisory": [[n, {"sev": "high"}] for n in range(5000)], "finding": [["good", n] for n in range(5000)]}
        rows["vm"] = [["bad", 1]]
        assert read(cluster, cluster.write("s", insert=rows), tenant="good")[1]["rows"] == [[1]]

        position = cluster.write("s", insert={"page": [["bad", {"U": list(range(2000)), "G": list(range(2000))}]]})
        assert wait_for(lambda: {"failure", "waiting_tenants"} & status(cluster)["programs"][0].keys(), 120)
        program = status(cluster)["programs"][0]
        assert ([it["tenant"] for it in program.get("waiting_tenants", [])], program.get("failure")) == (["bad"], None)
        assert read(cluster, position, tenant="good")[1]["rows"] == [[1]]
