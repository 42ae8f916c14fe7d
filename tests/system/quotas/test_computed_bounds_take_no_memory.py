"""Rules that look up one moment among many leases fit a small `memory`, each with its own computed bound."""

import pytest
from harness import Cluster
from harness.steps import failure, read

SCHEMA = ".decl lease(start: number, length: number)\n.decl moment(at: number)\n"
HEAD = ".decl q(start: number, factor: number) .output q "
NETWORK = """sources.s.schema = "s.dl"
views.lease = { from = "s.lease", public = true }
views.moment = { from = "s.moment", public = true }
"""
PROGRAM = """programs.p = { rules = "p.dl", inputs = { lease = "s.lease", moment = "s.moment" }, memory = "2MiB" }
views.found = { from = "p.q", public = true }
"""


def rules(relation):
    return "".join(f"q(s, {k}) :- moment(at), {relation}(s, n), s <= at, at < s + n * {k}.\n" for k in (2, 3, 4))


@pytest.mark.parametrize("kind", ["query", "program"])
def test_computed_bounds_take_no_memory(kind):
    if kind == "query":
        files = {"network.toml": NETWORK + 'quotas.default.memory = "3MiB"'}
        query = HEAD + ".decl valid(s: number, n: number) valid(s, n) :- lease(s, n), n > 0. " + rules("valid")
    else:
        files = {
            "network.toml": NETWORK + PROGRAM,
            "p.dl": SCHEMA + ".input lease, moment\n" + HEAD + rules("lease"),
        }
        query = HEAD + "q(s, k) :- found(s, k)."
    with Cluster(files | {"s.dl": SCHEMA}) as cluster:
        cluster.register("t", "q", query)
        position = cluster.write("s", insert={"lease": [[8 * n, 4] for n in range(20_000)], "moment": [[801]]})
        assert read(cluster, position)[0] == 200
        cluster.stop()
        cluster.start()
        status, answer = read(cluster, cluster.write("s", insert={"lease": [[-8, 4]]}))
        assert status == 200, f"one row after a restart: {answer} {kind == 'program' and failure(cluster)}"
