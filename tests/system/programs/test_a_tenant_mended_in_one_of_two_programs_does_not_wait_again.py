"""A tenant that is mended in one of two programs does not wait again for that one at a revision."""

import pytest
from harness import Cluster, eventually

MAX = 2**63 - 1
NETWORK = """sources.s.schema = "s.dl"
programs.p = { rules = "p.dl", inputs.e = "s.e" }
programs.r = { rules = "r.dl", inputs.e = "s.f" }
views.o = { from = "p.o", tenant_column = "t" }
views.other = { from = "r.o", tenant_column = "t" }
"""
RULES = ".decl e, o(t: symbol, x: number) .input e .output o o(t, x + 1) :- e(t, x).\n"


@pytest.mark.slow
@pytest.mark.timeout(200)
@pytest.mark.parametrize(
    "trigger",
    [pytest.param(True, marks=pytest.mark.bug(290)), False],
    ids=["trigger", "control"],
)
def test_a_tenant_mended_in_one_of_two_programs_does_not_wait_again(trigger):
    files = {"network.toml": NETWORK, "s.dl": ".decl e, f(t: symbol, x: number)", "p.dl": RULES, "r.dl": RULES}
    with Cluster(files) as cluster:

        def waiting():
            return [bool(it.get("waiting_tenants")) for it in cluster.ok("operator", "GET", "/v1/status")["programs"]]

        def answer(position):
            return cluster.call(
                "tenant:t", "GET", f"/v1/queries/q/answer?at_least=s:{position}", patience=15, timeout=5
            )

        cluster.register("t", "q", ".decl a(x: number) .output a a(x) :- o(_, x).")
        cluster.write("s", insert={"e": [["t", MAX]], "f": [["t", MAX]]})
        eventually(lambda: waiting() == [True, True])
        position = cluster.write("s", clear=["e"] if trigger else ["e", "f"], insert={"e": [["t", MAX - 1]]})
        eventually(lambda: waiting() == [False, trigger], 60)
        assert answer(position)[1]["rows"] == [[MAX]]

        cluster.define(dict.fromkeys(["p.dl", "r.dl"], RULES.replace("x + 1", "x + 2")))
        applied = cluster.cli("apply", cluster.folder / "network.toml", "--timeout", "15s")
        status, body = answer(cluster.write("s", insert={"e": [["t", 1]]}))
        assert (applied.returncode, status) == (1, 200), (
            f"apply exited with {applied.returncode}, and it waits again: {body}"
        )
