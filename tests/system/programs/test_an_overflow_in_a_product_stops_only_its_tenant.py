"""One tenant's overflow in a product with a common relation stops only that tenant.

A program has `cost(t, n * p) :- usage(t, n), price(p).` and a second rule that merely copies an input. With the
trigger that input comes from another program, and otherwise from the source. Each rule has one variable for the
tenant. The tenant `bad` gets a usage whose cost overflows, and then the tenant `t` gets one.
"""

import pytest
from harness import Cluster
from harness.steps import is_served, read, status


@pytest.mark.slow
@pytest.mark.parametrize(
    "trigger",
    [pytest.param(True, marks=pytest.mark.bug(445)), False],
    ids=["trigger", "control"],
)
def test_an_overflow_in_a_product_stops_only_its_tenant(trigger):
    files = {
        "s.dl": ".decl usage, vm(t: symbol, n: number) .decl price(p: number)",
        "first.dl": ".decl vm, live(t: symbol, n: number) .input vm .output live live(t, n) :- vm(t, n).",
        "p.dl": """.decl usage, live, cost, listed(t: symbol, n: number) .decl price(p: number)
            .input usage, live, price .output cost, listed
            cost(t, n * p) :- usage(t, n), price(p).
            listed(t, n) :- live(t, n).""",
        "network.toml": f"""sources.s.schema = "s.dl"
            programs.first = {{ rules = "first.dl", inputs = "s.*" }}
            programs.p.rules = "p.dl"
            programs.p.inputs.usage = "s.usage"
            programs.p.inputs.price = "s.price"
            programs.p.inputs.live = "{"first.live" if trigger else "s.vm"}"
            views.live = {{ from = "first.live", tenant_column = "t" }}
            views.cost = {{ from = "p.cost", tenant_column = "t" }}
            views.listed = {{ from = "p.listed", tenant_column = "t" }}""",
    }
    with Cluster(files) as cluster:
        cluster.register("t", "q", ".decl a(x: number) .output a a(x) :- cost(_, x).")
        assert is_served(cluster, cluster.write("s", insert={"price": [[3], [8]]}))
        cluster.write("s", insert={"usage": [["bad", 2**62]]})
        code, answer = read(cluster, cluster.write("s", insert={"usage": [["t", 4]]}), patience=20, timeout=2)
        assert code == 200, f"another tenant waits: {status(cluster)['programs']}"
        assert sorted(answer["rows"]) == [[12], [32]]
