"""A worker that had run ahead when another failed for a tenant, and that then loses its disk."""

import signal
from pathlib import Path

import pytest
from harness import Cluster, eventually
from harness.steps import read, status

MAX = 2**63 - 1
FILES = {
    "network.toml": """sources.s.schema = "s.dl"
        programs.p = { rules = ["s.dl", "p.dl"], inputs.e = "s.e", workers = 2 }
        views.o = { from = "p.o", tenant_column = "t" }""",
    "s.dl": ".decl e(t: symbol, x: number)",
    "p.dl": ".input e .decl o(t: symbol, x: number) .output o o(t, x + 1) :- e(t, x).",
}


@pytest.mark.known_issue(288, match="other nodes have exited")
def test_its_rebuild_ends_no_other_node():
    def await_cut(name):
        cut = status(cluster)["cut"]
        eventually(lambda: any(it["name"] == name and (it["cut"] or 0) > cut for it in status(cluster)["nodes"]))

    with Cluster(FILES, "--replicas", 1) as cluster:
        cluster.register("t", "q", ".decl a(x: number) .output a a(x) :- o(_, x).")
        assert read(cluster, cluster.write("s", insert={"e": [["t", 1]]}))[1]["rows"] == [[2]]
        workers = [node["name"] for node in cluster.nodes("program")]
        # One of the two has the row, and the other runs ahead.
        for paused, other in workers, workers[::-1]:
            cluster.signal(paused, signal.SIGSTOP)
            cluster.write("s", insert={"e": [["t", MAX]]})
            await_cut(other), await_cut(other)
            cluster.signal(other, signal.SIGSTOP)
            cluster.signal(paused, signal.SIGCONT)
            eventually(lambda: status(cluster)["programs"][0].get("waiting_tenants"))
            Path(cluster.node(other)["dir"]).rename(cluster.folder / other)
            cluster.signal(other)
            assert read(cluster, cluster.write("s", delete={"e": [["t", MAX]]}))[1]["rows"] == [[2]]
        assert sorted(read(cluster, cluster.write("s", insert={"e": [["t", 2]]}))[1]["rows"]) == [[2], [3]]
        assert "exit status: 1" not in cluster.log(), "other nodes have exited"
