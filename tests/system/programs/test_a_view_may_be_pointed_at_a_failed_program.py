"""A view that a revision points at a failed program waits for it, and goes on once that is mended."""

import pytest
from harness import Cluster, eventually
from harness.steps import apply, failure, is_served, read, status


def files(source, rule):
    return {
        "network.toml": f"""sources.s.schema = "s.dl"
            programs.double = {{ rules = ["s.dl", "double.dl"], inputs.e = "s.e" }}
            programs.plain = {{ rules = ["s.dl", "plain.dl"], inputs.e = "s.e" }}
            views.double = {{ from = "double.o", tenant_column = "t" }}
            views.v = {{ from = "{source}.o", tenant_column = "t" }}""",
        "s.dl": ".decl e(t: symbol, x: number)",
        "double.dl": f".input e .decl o(t: symbol, x: number) .output o {rule}",
        "plain.dl": ".input e .decl o(t: symbol, x: number) .output o o(t, x) :- e(t, x).",
    }


@pytest.mark.parametrize("rule", ["o(t, x * 2) :- e(t, x).", "o(t, x * 2) :- e(t, x), e(_, x)."], ids=["one", "all"])
def test_a_view_that_is_pointed_at_a_failed_program_goes_on_once_that_is_mended(rule):
    def waits():
        return failure(cluster) or any(it.get("waiting_tenants") for it in status(cluster)["programs"])

    with Cluster(files("plain", rule)) as cluster:
        cluster.register("t", "q", ".decl a(x: number) .output a a(x) :- v(_, x).")
        assert is_served(cluster, cluster.write("s", insert={"e": [["t", 2**62]]}))
        eventually(waits, 60)
        apply(cluster, files("double", rule))
        assert not is_served(cluster, cluster.write("s", insert={"e": [["t", 1]]}), patience=0, timeout=1)
        assert read(cluster, cluster.write("s", delete={"e": [["t", 2**62]]}), patience=60)[1]["rows"] == [[2]]
