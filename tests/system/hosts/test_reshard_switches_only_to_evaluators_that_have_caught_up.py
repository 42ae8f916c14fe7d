"""`reshard` sends no tenant to evaluators that have yet to build its queries, though another tenant is behind."""

import threading
import time

import pytest
from harness import Cluster, events, eventually

VIEWS = "".join(f'views.{name} = {{ from = "s.{name}", tenant_column = "t" }}\n' for name in ("item", "ping"))
FILES = {"s.dl": ".decl item, ping(t: symbol, n: number)\n", "network.toml": 'sources.s.schema = "s.dl"\n' + VIEWS}
HEAD = ".decl r(n: number)\n.output r\n"


@pytest.mark.bug(346)
@pytest.mark.slow
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_reshard_switches_only_to_evaluators_that_have_caught_up(trigger):
    with Cluster(FILES) as cluster:
        for tenant, n in [("t", 0), *(("u", n) for n in range(12))]:
            rule = f"r(a) :- item(_, a), item(_, b), (a * b{' + a' * n}) % 1000003 = 7."
            cluster.register(tenant, f"pairs{n}", HEAD + rule)
        cluster.register("t", "ping", HEAD + "r(n) :- ping(_, n).")
        cluster.write("s", insert={"item": [["u", n] for n in range(12000 if trigger else 10)]})
        time.sleep(2)
        cluster.write("s", insert={"item": [["t", n] for n in range(8000)]})
        cluster.ok("tenant:t", "GET", "/v1/queries/pairs0/answer?at_least=s:2", patience=120)
        sent, waits, is_over = [], [], threading.Event()
        watch = events(cluster.open("tenant:t", "GET", "/v1/watch?queries=ping"))

        def write():
            while not is_over.wait(0.1):
                sent.append(time.monotonic())
                cluster.append("s", insert={"ping": [["t", len(sent) - 1]]})

        def read():
            for kind, _, event in watch:
                if kind == "diff":
                    waits.extend(time.monotonic() - sent[n] for [n] in event["changes"]["ping"]["insert"])

        for task in (write, read):
            threading.Thread(target=task, daemon=True).start()
        time.sleep(10)
        before = len(waits)
        assert cluster.cli("reshard", 2).returncode == 0
        nodes = cluster.ok("operator", "GET", "/v1/status")["nodes"]
        loading = [node["name"] for node in nodes if node["health"] == "loading"]
        goal = len(sent) + 30
        eventually(lambda: len(waits) >= goal, 120)
        is_over.set()
        earlier, worst = max(waits[before - 50 : before]), max(waits[before:])
        assert worst < 2, (
            f"t's diffs took up to {earlier:.2f} s before, and {worst:.1f} s after a switch to the loading {loading}"
        )
