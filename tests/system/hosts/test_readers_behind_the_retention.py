"""A program and an evaluator whose next cuts are gone load again in the same process, and serve the right rows."""

import signal
from pathlib import Path

import pytest
from harness import Cluster, eventually
from harness.steps import await_floor, numbers, read, status

FILES = {
    "network.toml": """sources.s.schema = "s.dl"
        programs.first = { rules = "p.dl", inputs.e = "s.e" }
        programs.p = { rules = "p.dl", inputs.e = "first.o" }
        programs.r = { rules = "p.dl", inputs.e = "p.o" }
        views.v = { from = "r.o", public = true }""",
    "s.dl": ".decl e(n: number)",
    "p.dl": ".decl e, o(n: number) .input e .output o o(n) :- e(n).",
}


@pytest.mark.bug(333)
@pytest.mark.parametrize(("reader", "program"), [("r", "p"), ("query-0", "r")])
def test_it_loads_again_without_exiting(reader, program):
    def await_cut(*names):
        cut = status(cluster)["cut"]
        eventually(lambda: all((it["cut"] or 0) > cut for it in status(cluster)["nodes"] if it["name"] in names))

    def check(*bounds):
        position = cluster.write("s", clear=["e"], insert={"e": numbers(*bounds)})
        assert sorted(read(cluster, position)[1]["rows"]) == numbers(*bounds)

    def rebuild(name):
        Path(cluster.node(name)["dir"]).rename(cluster.folder / name)
        cluster.signal(name)
        await_cut(name)

    with Cluster(FILES, "--retention", "2s") as cluster:
        cluster.register("t", "q", ".decl a(n: number) .output a a(n) :- v(n).")
        inputs, standby = [f"{program}-0", f"{program}-1"], f"{reader}-1"
        check(10)
        await_cut(standby)
        cluster.signal(standby, signal.SIGSTOP)
        # Its links end, so that no later cut waits in them.
        for name in inputs:
            cluster.signal(name)
        await_cut(*inputs)
        check(5, 15)
        await_floor(cluster)
        for name in inputs:
            rebuild(name)
        cluster.signal(standby, signal.SIGCONT)
        await_cut(standby)
        lines = [line for line in cluster.log().splitlines() if f'node{{id="{standby}"}}' in line]
        assert not [line for line in lines if " ERROR " in line], "it has exited"

        cluster.signal(f"{reader}-0", signal.SIGSTOP)
        check(8, 20)
