"""Only the tenant at fault waits, also if the planner has given another rule an intermediate relation without a tenant.

In the trigger, that of `sev` has the findings of any tenant that are exploited.
The rows of `bad` outgrow the memory in that of `o`.
"""

import pytest
from harness import Cluster, wait_for
from harness.steps import read, status

DECLARATIONS = """.decl seed(t: symbol, a: number, b: number) .decl up(t: symbol, x: number, a: number)
    .decl down(t: symbol, b: number, y: number)
    .decl finding(t: symbol, cve: number) .decl affects(cve: number, kit: number) .decl exploited(kit: number)\n"""
RULES = """.input seed, up, down, finding, affects, exploited
    .decl o(t: symbol, x: number, y: number) .decl sev(t: symbol, c: number) .output o, sev
    o(t, a, b) :- seed(t, a, b).
    o(t, x, y) :- up(t, x, a), o(t, a, b), down(t, b, y).
    sev(t, c) :- finding(t, c), affects(c, k)%s."""
NETWORK = """sources.s.schema = "s.dl"
    programs.p = { rules = "p.dl", inputs = "s.*", memory = "32MiB", tenant_turn = "60s" }
    views.o = { from = "p.o", tenant_column = "t" }
    views.sev = { from = "p.sev", tenant_column = "t" }"""


@pytest.mark.bug(1301)
@pytest.mark.parametrize("value", [", exploited(k)", ""], ids=["trigger", "control"])
def test_only_the_tenant_at_fault_waits(value):
    with Cluster({"network.toml": NETWORK, "s.dl": DECLARATIONS, "p.dl": DECLARATIONS + RULES % value}) as cluster:
        cluster.register("good", "q", ".decl a(n: number) .output a a(n) :- n = count : { sev(_, _) }.")
        rows = {
            "affects": [[n, 1] for n in range(20000)],
            "finding": [["good", n] for n in range(20000)],
            "exploited": [[1]],
        }
        assert read(cluster, cluster.write("s", insert=rows), tenant="good")[1]["rows"] == [[20000]]

        numbers = range(1, 2001)
        position = cluster.write(
            "s",
            insert={
                "seed": [["bad", 0, n] for n in numbers],
                "up": [["bad", n, 0] for n in numbers],
                "down": [["bad", n, -1] for n in numbers],
            },
        )
        assert wait_for(lambda: {"failure", "waiting_tenants"} & status(cluster)["programs"][0].keys(), 120)
        program = status(cluster)["programs"][0]
        assert ([it["tenant"] for it in program.get("waiting_tenants", [])], program.get("failure")) == (["bad"], None)
        assert read(cluster, position, tenant="good")[1]["rows"] == [[20000]]
