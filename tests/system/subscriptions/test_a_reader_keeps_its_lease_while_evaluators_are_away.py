"""A reader keeps its lease while its acknowledgements wait for an evaluator."""

import os
import signal
import sys
import time

import pytest
from harness import ROOT, Cluster, eventually
from harness.command import Command

FILES = {
    "network.toml": """sources.s.schema = 's.dl'
programs.p = { rules = ['s.dl', 'p.dl'], inputs.f = 's.f' }
views.f = { from = 's.f', public = true }
views.o = { from = 'p.o', public = true }""",
    "s.dl": ".decl f(x: number)",
    "p.dl": ".input f .decl o(n: number) .output o o(n) :- f(n).",
}
READER = """
import sys, cutwater
for event in cutwater.Client(sys.argv[1].split(","), sys.argv[2]).subscribe("s", lease=10):
    for row in event.changes["q"].insert if "q" in event.changes else []:
        print("ACT", row[0], "lease", event.lease, flush=True)
"""


@pytest.mark.bug(327)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_reader_keeps_its_lease_while_evaluators_are_away(trigger):
    """The control has the same fault, but its query reads a source, so that its cursors are not checked."""

    def reader():
        environment = os.environ | {"PYTHONPATH": str(ROOT / "clients/python/src")}
        return Command(
            sys.executable, "-c", READER, ",".join(cluster.urls()), cluster.token("tenant:t"), environment=environment
        )

    with Cluster(FILES) as cluster:
        cluster.register("t", "q", f".decl q(n: number) .output q q(n) :- {'o' if trigger else 'f'}(n).")
        cluster.ok("tenant:t", "PUT", "/v1/subscriptions/s", {"queries": ["q"]})
        a = reader()
        cluster.write("s", insert={"f": [[1]]})
        eventually(lambda: "ACT 1" in a.said())
        b = reader()
        time.sleep(3)
        evaluators = [node["name"] for node in cluster.nodes() if node["role"] in ("evaluator", "query")]
        assert evaluators
        cluster.write("s", insert={"f": [[2]]})
        eventually(lambda: "ACT 2" in a.said(), pause=0.002)
        for name in evaluators:
            cluster.signal(name, signal.SIGSTOP)
        time.sleep(14)
        for name in evaluators:
            cluster.signal(name, signal.SIGCONT)
        cluster.write("s", insert={"f": [[3]]})
        eventually(lambda: "ACT 3" in a.said() + b.said())
        assert "ACT 3" in a.said() and not b.said(), f"A: {a.said()[:40]!r} … {a.said()[-150:]!r}; B: {b.said()!r}"


@pytest.mark.bug(327)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
@pytest.mark.slow
def test_a_reader_keeps_its_lease_while_its_tenant_is_busy(trigger):
    """No fault at all: another of the tenant's queries takes longer than the lease over one write."""
    with Cluster(FILES) as cluster:
        cluster.register("t", "q", f".decl q(n: number) .output q q(n) :- {'o' if trigger else 'f'}(n), n < 0.")
        cluster.register(
            "t", "h", ".decl q(n: number) .output q q(a) :- f(a), f(b), f(c), (a * b + c) % 1000003 = 1000002."
        )
        cluster.ok("tenant:t", "PUT", "/v1/subscriptions/s", {"queries": ["q"]})
        environment = os.environ | {"PYTHONPATH": str(ROOT / "clients/python/src")}
        words = (
            sys.executable,
            "-c",
            READER.replace("lease=10", "lease=3"),
            ",".join(cluster.urls()),
            cluster.token("tenant:t"),
        )
        a = Command(*words, environment=environment)
        cluster.write("s", insert={"f": [[-1]]})
        eventually(lambda: "ACT -1" in a.said())
        b = Command(*words, environment=environment)
        time.sleep(3)
        cluster.write("s", insert={"f": [[-2]]})
        eventually(lambda: "ACT -2" in a.said(), pause=0.002)
        cluster.write("s", insert={"f": [[n] for n in range(550)]})
        cluster.write("s", insert={"f": [[-3]]})
        eventually(lambda: "ACT -3" in a.said() + b.said(), 120)
        assert "ACT -3" in a.said() and not b.said(), f"A: {a.said()[:40]!r} … {a.said()[-100:]!r}; B: {b.said()!r}"
