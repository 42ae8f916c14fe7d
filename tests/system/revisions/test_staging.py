"""A revision comes into force only once it is known to break no query, and to fit its programs' memory."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import Cluster, eventually, wait_for
from harness.steps import await_failure, failure, is_served, read, status


@pytest.mark.bug(83)
def test_a_view_is_not_removed_from_under_a_rule_that_a_querys_output_does_not_need():
    """Its text would no longer compile."""
    network = 'sources.s.schema = "s.dl"\nviews.vm = { from = "s.vm", tenant_column = "t" }\n'
    old = 'views.old = { from = "s.old", tenant_column = "t" }'
    with Cluster({"s.dl": ".decl vm, old(t: symbol, a: number)", "network.toml": network + old}) as cluster:
        position = cluster.write("s", insert={"vm": [["t", 1]]})
        cluster.register("t", "q", ".decl q, unused(a: number) .output q q(a) :- vm(_, a). unused(a) :- old(_, a).")
        assert read(cluster, position)[1]["rows"] == [[1]]
        cluster.define({"network.toml": network})
        done = cluster.cli("apply", cluster.folder / "network.toml")
        assert done.returncode != 0 and "break" in done.stderr


@pytest.mark.bug(92)
def test_a_new_program_behind_a_failed_one_does_not_come_into_force_untried():
    """It runs away on any row, and a healthy view would come from it."""
    program = 'programs.{0} = {{ rules = "{0}.dl", memory = "8MiB", inputs.edge = "{1}" }}\n'
    network = (
        'sources.s.schema = "s.dl"\n' + program.format("hops", "s.edge") + 'views.v = { from = "%s", public = true }\n'
    )
    head = ".decl edge, out(a: number, b: number) .input edge .output out\n"
    files = {
        "network.toml": network % "s.edge",
        "s.dl": ".decl edge(a: number, b: number)",
        "hops.dl": head + "out(0, 0). out(b, n + 1) :- out(a, n), edge(a, b).",
        "wild.dl": head + "out(a, b) :- edge(a, b). out(a, b + 1) :- out(a, b).",
    }
    with Cluster(files) as cluster:
        cluster.register("t", "q", ".decl a(a: number, b: number) .output a a(a, b) :- v(a, b).")
        cluster.write("s", insert={"edge": [[0, 1], [1, 0]]})
        await_failure(cluster, seconds=40)
        cluster.define({"network.toml": network % "wild.out" + program.format("wild", "hops.out")})
        if cluster.cli("apply", cluster.folder / "network.toml", "--timeout", "15s").returncode == 0:
            assert is_served(cluster, cluster.write("s", delete={"edge": [[1, 0]]}), patience=0)
        else:
            assert status(cluster)["revision"] == 1


@pytest.mark.bug(172)
@pytest.mark.timeout(300)
def test_a_revision_that_was_staged_at_a_runaway_cut_lets_go_of_the_floor():
    """The row that costs endless work is deleted, so the staged version must not go on loading at that cut."""
    network = """sources.s.schema = "s.dl"
        programs.p = { rules = "p.dl", inputs.e = "s.e", memory = "4MiB" }
        views.o = { from = "p.o", public = true }"""
    rules = ".decl e, o(x: number) .input e .output o o(-1) :- e(n), x = range(0, n), (x % 7) * (x % 7) % 7 = 3."
    files = {"network.toml": network, "s.dl": ".decl e(x: number)", "p.dl": rules + " o(1)."}
    with ThreadPoolExecutor() as pool, Cluster(files, "--retention", "1s") as cluster:
        began = time.monotonic()
        cluster.write("s", insert={"e": [[2**62]]})
        await_failure(cluster, seconds=120)
        # The staged version may take 64 times as long as that, so this patience suits any machine.
        patience = 10 + 2 * (time.monotonic() - began)
        cluster.define({"p.dl": rules + " o(2)."})
        applied = pool.submit(cluster.cli, "apply", cluster.folder / "network.toml", timeout=600)
        eventually(lambda: any(node.get("version") for node in status(cluster)["nodes"]))
        cluster.write("s", delete={"e": [[2**62]]})
        eventually(lambda: not failure(cluster), 120)
        goal = status(cluster)["cut"]
        assert wait_for(lambda: status(cluster)["floor"] >= goal, patience), status(cluster)["floor_held_back_by"]
        assert applied.result().returncode == 0 and status(cluster)["revision"] == 2, applied.result().stderr
