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


@pytest.mark.bug(288)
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


@pytest.mark.bug(288)
def test_its_readers_have_the_right_rows_though_the_tenants_wrote_while_it_ran_ahead():
    def await_cut(name):
        cut = status(cluster)["cut"]
        eventually(lambda: any(it["name"] == name and (it["cut"] or 0) > cut for it in status(cluster)["nodes"]))

    def hold(numbers):
        return cluster.write(
            "s", clear=["e"], insert={"e": [[t, n] for t in "tu" for n in numbers if t == "t" or n < MAX]}
        )

    def check(position, numbers):
        for tenant in "tu":
            assert sorted(read(cluster, position, tenant=tenant)[1]["rows"]) == [
                [k, n + 1] for k in (0, 1) for n in numbers
            ]

    behind = {
        "network.toml": FILES["network.toml"]
        + """
        programs.r = { rules = "r.dl", inputs.o = "p.o" }
        views.r = { from = "r.r", tenant_column = "t" }""",
        "r.dl": ".decl o, r(t: symbol, x: number) .input o .output r r(t, x) :- o(t, x).",
    }
    with Cluster(FILES | behind, "--replicas", 1) as cluster:
        for tenant in "tu":
            cluster.register(
                tenant, "q", ".decl a(k: number, x: number) .output a a(0, x) :- o(_, x). a(1, x) :- r(_, x)."
            )
        check(hold(range(20)), range(20))
        workers = [node["name"] for node in cluster.nodes("program") if node["name"].startswith("p")]
        for paused, other in workers, workers[::-1]:
            cluster.signal(paused, signal.SIGSTOP)
            for first in (5, 10):
                hold([*range(first, first + 20), MAX])
                await_cut(other)
            cluster.signal(other, signal.SIGSTOP)
            cluster.signal(paused, signal.SIGCONT)
            eventually(lambda: status(cluster)["programs"][0].get("waiting_tenants"))
            Path(cluster.node(other)["dir"]).rename(cluster.folder / other)
            cluster.signal(other)
            check(hold(range(15, 35)), range(15, 35))
            check(hold(range(20)), range(20))
        check(hold([]), [])
        assert "exit status: 1" not in cluster.log(), "other nodes have exited"
        assert "has fallen behind" not in cluster.log(), "other nodes have loaded again"
