"""A tenant's runaway that a program first meets in a load stops only that tenant.

With the trigger, the tenant `bad` has a row on which the program works without end. A backup is taken before the
program, which is paused, has come to that row. It then sets `bad` aside within seconds, and the tenant `t` is
served. The backup is restored, so the program loads all rows at once. Then `t` gets a new row.
"""

import signal

import pytest
from harness import Cluster, eventually
from harness.steps import await_failure, is_served, read, run, status

FILES = {
    "network.toml": """sources.s.schema = "s.dl"
        programs.p = { rules = "p.dl", inputs = { e = "s.e", spin = "s.spin" } }
        views.o = { from = "p.o", tenant_column = "t" }""",
    "s.dl": ".decl e, spin(t: symbol, x: number)",
    "p.dl": """.decl e, spin, o(t: symbol, x: number) .input e, spin .output o
        o(t, x) :- e(t, x).
        o(t, 0) :- spin(t, x), i = range(0, x), i band 1 = 2.""",
}


@pytest.mark.slow
@pytest.mark.parametrize(
    "trigger",
    [pytest.param(True, marks=pytest.mark.bug(451)), False],
    ids=["trigger", "control"],
)
def test_a_runaway_in_a_load_stops_only_its_tenant(trigger):
    with Cluster(FILES, "--replicas", 1) as cluster:
        cluster.register("t", "q", ".decl a(x: number) .output a a(x) :- o(_, x).")
        assert is_served(cluster, cluster.write("s", insert={"e": [["t", 1]]}))
        (copy,) = cluster.nodes("program")
        cluster.signal(copy["name"], signal.SIGSTOP)
        cluster.write("s", insert={"spin": [["bad", 2**62 if trigger else 9]]})
        run(cluster, "backup", cluster.folder / "backup")
        cluster.signal(copy["name"], signal.SIGCONT)
        assert is_served(cluster, cluster.write("s", insert={"e": [["t", 3]]}), timeout=2)
        cluster.restore(cluster.folder / "backup")
        position = cluster.write("s", insert={"e": [["t", 2]]})
        assert is_served(cluster, position, patience=60, timeout=2), (
            f"another tenant waits: {status(cluster)['programs'][0]}"
        )


def waiting(cluster, program=0):
    return [it["tenant"] for it in status(cluster)["programs"][program].get("waiting_tenants", [])]


@pytest.mark.bug(451)
@pytest.mark.parametrize("workers", [1, 2])
def test_two_runaways_are_set_aside_after_a_restore_and_return_once_corrected(workers):
    network = FILES["network.toml"].replace("inputs", f'workers = {workers}, tenant_turn = "0s", inputs')
    spin = [["bad", 2**62], ["worse", 2**62]]
    with Cluster(FILES | {"network.toml": network}) as cluster:
        for tenant in ("t", "bad"):
            cluster.register(tenant, "q", ".decl a(x: number) .output a a(x) :- o(_, x).")
        assert is_served(cluster, cluster.write("s", insert={"e": [["t", 1], ["bad", 1]]}))
        for copy in cluster.nodes("program"):
            cluster.signal(copy["name"], signal.SIGSTOP)
        cluster.write("s", insert={"spin": spin})
        run(cluster, "backup", cluster.folder / "backup")
        for copy in cluster.nodes("program"):
            cluster.signal(copy["name"], signal.SIGCONT)
        cluster.restore(cluster.folder / "backup")
        position = cluster.write("s", insert={"e": [["t", 2]]})
        assert is_served(cluster, position, patience=120, timeout=2), "another tenant waits"
        assert waiting(cluster) == ["bad", "worse"]
        position = cluster.write("s", delete={"spin": spin})
        assert read(cluster, position, tenant="bad", patience=120, timeout=2)[1]["rows"] == [[1]]


@pytest.mark.bug(451)
@pytest.mark.parametrize("failing", ["itself", "its input"])
def test_a_runaway_that_is_written_during_a_gap_for_all_stops_only_its_tenant(failing):
    overflow = ".decl k(n: number) .input k .decl big(n: number) .output big big(n * 2) :- k(n)."
    files = {
        "network.toml": """sources.s.schema = "s.dl"
            programs.first = { rules = "first.dl", inputs = "s.*" }
            programs.p = { rules = "p.dl", inputs = ["first.copy", "s.*"], memory = "1024GiB", tenant_turn = "0s" }
            views.o = { from = "p.o", tenant_column = "t" }""",
        "s.dl": FILES["s.dl"] + " .decl k(n: number)",
        "first.dl": ".decl e, copy(t: symbol, x: number) .input e .output copy copy(t, x) :- e(t, x).",
        "p.dl": FILES["p.dl"].replace("e,", "copy,").replace(" e(", " copy("),
    }
    files["p.dl" if failing == "itself" else "first.dl"] += overflow
    with Cluster(files) as cluster:
        cluster.register("t", "q", ".decl a(x: number) .output a a(x) :- o(_, x).")
        assert is_served(cluster, cluster.write("s", insert={"e": [["t", 1]]}))
        cluster.write("s", insert={"k": [[2**62]]})
        await_failure(cluster, int(failing == "itself"))
        cluster.write("s", insert={"spin": [["bad", 2**62]]})
        position = cluster.write("s", delete={"k": [[2**62]]}, insert={"e": [["t", 2]]})
        assert is_served(cluster, position, patience=120, timeout=2), "another tenant waits"
        eventually(lambda: waiting(cluster, 1) == ["bad"])


@pytest.mark.slow
def test_a_tenant_that_is_only_large_gets_its_answer_after_a_restore():
    network = FILES["network.toml"].replace("inputs", 'tenant_turn = "0s", inputs')
    with Cluster(FILES | {"network.toml": network}) as cluster:
        cluster.register("t", "q", ".decl a(x: number) .output a a(x) :- o(_, x).")
        for x in range(8):
            position = cluster.write("s", insert={"e": [["t", x]], "spin": [["t", 6_000_000 + x]]})
            assert is_served(cluster, position)
        run(cluster, "backup", cluster.folder / "backup")
        cluster.restore(cluster.folder / "backup")
        position = cluster.write("s", insert={"e": [["t", 8]]})
        assert sorted(read(cluster, position, patience=120, timeout=2)[1]["rows"]) == [[x] for x in range(9)]
        assert "keeps the other tenants waiting" in cluster.log()
