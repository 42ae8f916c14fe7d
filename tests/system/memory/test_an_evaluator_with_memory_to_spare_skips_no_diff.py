"""Restarts of an evaluator that never lacked memory skip no diff.

Every process may take 1 GiB (`ulimit -d`; a cgroup or a small host counts alike). The evaluators hold a view that
takes under half of that, for good, and no allocation ever fails. A reader leaves with a cursor. A machine is
exposed, and closed again. Another program is paused, so that a new evaluator cannot catch up, and the evaluators are
killed three times. The program goes on, and the reader resumes, seconds into a retention of ten minutes. In the
control the limit is 8 GiB.
"""

import signal
import time

import pytest
from harness import Cluster, events, eventually
from harness.faults import limit
from harness.steps import is_served

COPY = ".decl e, o(t: symbol, x: number) .input e .output o o(t, x) :- e(t, x)."
FILES = {
    "s.dl": ".decl exposed, e(t: symbol, x: number) .decl document(t: symbol, text: symbol)",
    "p.dl": COPY,
    "network.toml": """sources.s.schema = "s.dl"
        programs.p = { rules = "p.dl", inputs = { e = "s.e" } }
        views.o = { from = "p.o", tenant_column = "t" }
        views.exposed = { from = "s.exposed", tenant_column = "t" }
        views.document = { from = "s.document", tenant_column = "t" }""",
}


def evaluators(cluster):
    return [it for it in cluster.nodes() if it["name"].startswith("query") and "operator" not in it["name"]]


def resident_mib(node):
    with open(f"/proc/{node['pid']}/statm") as file:
        return int(file.read().split()[1]) // 256


@pytest.mark.slow
@pytest.mark.bug(1200)
@pytest.mark.timeout(200)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_an_evaluator_with_memory_to_spare_skips_no_diff(trigger):
    with limit(Cluster(FILES), "-d", (1 if trigger else 8) << 20) as cluster:
        cluster.register("t", "q", ".decl a(x: number) .output a a(x) :- exposed(_, x).")
        cluster.register("u", "q", ".decl a(x: number) .output a a(x) :- o(_, x).")
        cluster.register("big", "q", ".decl a(n: number) .output a a(n) :- n = count : { document(_, _) }.")
        for first in range(0, 260_000, 4_000):
            rows = [["big", f"{n:01000}"] for n in range(first, first + 4_000)]
            position = cluster.append("s", insert={"document": rows})
        assert is_served(cluster, position, tenant="big")
        with cluster.open("tenant:t", "GET", f"/v1/watch?queries=q&at_least=s:{position}") as response:
            cursor = next(cursor for _, cursor, _ in events(response) if cursor)
        time.sleep(3)

        copies = [node["name"] for node in cluster.nodes("program")]
        for copy in copies:
            cluster.signal(copy, signal.SIGSTOP)
        cluster.write("s", insert={"exposed": [["t", 1]]})
        position = cluster.write("s", delete={"exposed": [["t", 1]]})
        for round in range(3):
            old = {node["pid"] for node in evaluators(cluster)}
            for node in evaluators(cluster):
                cluster.signal(node["name"])
            eventually(lambda old=old: all(it.get("pid") not in old | {None} for it in evaluators(cluster)))
            if round < 2:
                eventually(lambda: all(resident_mib(it) > 260 for it in evaluators(cluster)))
                time.sleep(1)
        for copy in copies:
            cluster.signal(copy, signal.SIGCONT)
        assert is_served(cluster, position, tenant="big")
        assert "allocation of" not in cluster.log(), "the limit is too low"

        sizes, diffs = [resident_mib(it) for it in evaluators(cluster)], []
        with cluster.open("tenant:t", "GET", f"/v1/watch?queries=q&after={cursor}&progress_ms=200") as response:
            for kind, cursor, event in events(response):
                diffs += [(event.get("merged", False), event["changes"].get("q"))] if kind == "diff" else []
                if cursor and event["positions"]["s"] >= position:
                    break
        wanted = [(False, {"insert": [[1]], "delete": []}), (False, {"insert": [], "delete": [[1]]})]
        assert diffs == wanted, f"evaluators of {sizes} MiB give {diffs}"
