"""One tenant's deadlines fail a program that keeps tenants apart for that tenant alone.

The program is the manual's own rule for `now()`, with `memory = "32MiB"`, and `cutwater check` has no note.
The tenant `a` writes more rows than fit, each with a time of its own. In the control long names take the memory.
"""

import time

import pytest
from harness import Cluster
from harness.steps import failure, read

DECLARATION = ".decl heard(t: symbol, vm: symbol, at: number)\n"
FILES = {
    "network.toml": """sources.s.schema = "s.dl"
        programs.p = { rules = "p.dl", inputs = "s.*", memory = "32MiB" }
        views.silent = { from = "p.silent", tenant_column = "t" }""",
    "s.dl": DECLARATION,
    "p.dl": DECLARATION
    + """.input heard .decl silent(t: symbol, vm: symbol) .output silent
    silent(t, vm) :- heard(t, vm, at), now() - 5 * 60 > at.""",
}


@pytest.mark.slow
@pytest.mark.parametrize(
    "trigger",
    [pytest.param(True, marks=pytest.mark.bug(1047)), False],
    ids=["trigger", "control"],
)
def test_one_tenants_deadlines_fail_no_program_for_all(trigger):
    now = int(time.time())

    def rows(first, last):
        numbers = range(first, last)
        return [["a", "vm", now - n] if trigger else ["a", f"vm-{n:0190}", now] for n in numbers]

    with Cluster(FILES) as cluster:
        for tenant in "ab":
            cluster.register(tenant, "q", ".decl a(vm: symbol) .output a a(vm) :- silent(_, vm).")
        cluster.write("s", insert={"heard": [["b", "old", 5]]})
        for first in range(0, 110_000, 10_000):
            position = cluster.write("s", insert={"heard": rows(first, first + 10_000)})
            assert read(cluster, position, tenant="a")[0] == 200

        cluster.write("s", insert={"heard": rows(110_000, 190_000)})
        position = cluster.write("s", insert={"heard": [["b", "new", 5]]})
        status, answer = read(cluster, position, tenant="b", patience=50)

        assert status == 200, f"b waits for a's rows: {failure(cluster)}"
        assert sorted(answer["rows"]) == [["new"], ["old"]]
        assert "the tenant a waits" in cluster.cli("status").stdout
