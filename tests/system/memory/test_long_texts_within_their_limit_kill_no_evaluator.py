"""A tenant's long texts that are within their limit abort no evaluator of its shard.

Every process may take 1 GiB, so the limit is 256 MiB. A program joins a tenant's 250 small rows with its text of 1 MB.
In "views" that output has four views. In "replace" it has one, and the tenant replaces the text in one write. In the
control there is one view, and the text is only inserted.
"""

import pytest
from harness import Cluster
from harness.faults import limit

SCHEMA = ".decl doc(t: symbol, g: number, text: symbol) .decl member(t: symbol, g: number, vm: number)"
NETWORK = """sources.s = { schema = "s.dl", tenant_column = "t" }
programs.p = { rules = ["s.dl", "p.dl"], inputs = "s.*", tenant_turn = "10m" }
views.applies = { from = "p.applies", tenant_column = "t" }
"""
RULES = """.decl applies(t: symbol, g: number, vm: number, text: symbol) .input doc, member .output applies
applies(t, 0, vm, text) :- doc(t, g, text), member(t, g, vm)."""
QUERY = ".decl q(n: number) .output q q(n) :- n = count : { applies(_, _, _, _) }."
OPEN = pytest.mark.known_issue(1491, match="the shard has been down")


def doc(letter):
    return {"doc": [["big", 1, letter * 10**6]]}


@pytest.mark.slow
@pytest.mark.timeout(200)
@pytest.mark.parametrize("case", [pytest.param("views", marks=OPEN), pytest.param("replace", marks=OPEN), "control"])
def test_long_texts_within_their_limit_kill_no_evaluator(case, monkeypatch):
    monkeypatch.setenv("RUST_BACKTRACE", "0")
    more = "".join(
        f'views.v{n} = {{ from = "p.applies", tenant_column = "t" }}\n' for n in range(3 * (case == "views"))
    )
    files = {"s.dl": SCHEMA, "p.dl": RULES, "network.toml": NETWORK + more}
    with limit(Cluster(files, "--shards", 1), "-d", 1 << 20) as cluster:
        for tenant in ("ann", "big"):
            cluster.register(tenant, "q", QUERY)
        cluster.write("s", insert={"member": [["big", 1, vm] for vm in range(250)]})
        for write in [{"insert": doc("x")}] + [{"insert": doc("y"), "delete": doc("x")}] * (case == "replace"):
            target = f"/v1/queries/q/answer?at_least=s:{cluster.write('s', **write)}"
            codes = [cluster.once(f"tenant:{it}", "GET", target, timeout=15)[0] for it in ("ann", "big")]
            assert (codes[0], cluster.log().count("a node has ended")) == (200, 0), "the shard has been down"
