"""A program on workers gives the right answer, though the number of a row's derivations does not fit in 64 bits."""

import pytest
from harness import Cluster
from harness.steps import read

NETWORK = """
sources.s.schema = "s.dl"
programs.p = { rules = "p.dl", workers = 2, inputs.link = "s.link" }
views.reach = { from = "p.reach", public = true }
"""
HOPS = f"reach(x0, x12) :- {', '.join(f'link(x{hop}, x{hop + 1})' for hop in range(12))}."
# In a recursion not even a `_` is made a set again.
LOOP = f"""
.decl has(a: number, kind: number, b: number) .decl ok(a: number)
has(a, k, b) :- link(a, b), k = range(0, 8).
ok(a) :- {", ".join(f"has(a, {kind}, _)" for kind in range(8))}.
has(a, 8, a) :- ok(a).
reach(a, b) :- ok(a), link(a, b).
"""


@pytest.mark.bug(188)
@pytest.mark.parametrize(
    ("rules", "machines"), [(HOPS, 64), (HOPS, 54), (LOOP, 256)], ids=["wraps to zero", "wraps below zero", "loop"]
)
def test_every_pair_of_a_full_mesh_is_reached(rules, machines):
    program = f".decl link, reach(a: number, b: number) .input link .output reach\n{rules}"
    with Cluster({"network.toml": NETWORK, "s.dl": ".decl link(a: number, b: number)", "p.dl": program}) as cluster:
        cluster.register("t", "q", ".decl q(a: number, b: number) .output q q(a, b) :- reach(a, b).")
        position = cluster.write("s", insert={"link": [[a, b] for a in range(machines) for b in range(machines)]})
        status, answer = read(cluster, position, patience=0)
        assert "deleted more often than it was inserted" not in cluster.log()
        assert status == 200 and len(answer["rows"]) == machines**2
