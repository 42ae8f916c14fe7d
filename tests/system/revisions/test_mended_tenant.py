"""A tenant that has caught up does not wait again because a revision comes into force."""

import os
import signal
import subprocess
import threading
import time
from contextlib import suppress

import pytest
from harness import Cluster, events, eventually

MAX = 2**63 - 1
NETWORK = """sources.s.schema = "s.dl"
programs.p = { rules = "p.dl", inputs.e = "s.e", tenant_turn = "1h" }
views.o = { from = "p.o", tenant_column = "t" }
"""
E = ".decl e(t: symbol, x: number) .decl f(x: number)\n"
RULES = E + ".input e .decl o(t: symbol, x: number) .output o o(t, x + 1) :- e(t, x).\n"
REVISION = {
    "network.toml": NETWORK + 'programs.added = { rules = "added.dl", inputs.f = "s.f" }',
    "p.dl": RULES + "o(t, -1) :- e(t, x), x > 1000, x < 2000, i = range(0, 1000000 * x), i band 1 = 2.",
    "added.dl": E + ".input f .decl g(x: number) .output g g(x) :- f(x), i = range(0, x), i band 1 = 2.",
}


@pytest.mark.slow
@pytest.mark.timeout(240)
@pytest.mark.bug(290)
@pytest.mark.parametrize("is_mended_late", [True, False])
def test_a_mended_tenant_does_not_wait_again(is_mended_late):
    with Cluster({"network.toml": NETWORK, "s.dl": E, "p.dl": RULES}) as cluster:
        cluster.register("t", "q", ".decl a(x: number) .output a a(x) :- o(_, x).")
        cluster.write("s", insert={"e": [["t", 1]], "f": [[20_000_000]]})
        stream, seen = events(cluster.open("tenant:t", "GET", "/v1/watch?queries=q&at_least=s:1&progress_ms=50")), []

        def read():
            with suppress(Exception):
                seen.extend(data for _, cursor, data in stream if cursor)

        def reach(position):
            eventually(lambda: seen and seen[-1]["positions"]["s"] >= position, 120)

        def mend():
            reach(cluster.write("s", delete={"e": [["t", MAX]]}, insert={"e": [["t", 1001]]}))

        def added():
            pids = [it["pid"] for it in cluster.nodes("program") if it["name"].startswith("added") and it.get("pid")]
            return len(pids) == 2 and pids

        threading.Thread(target=read, daemon=True).start()
        reach(1)
        cluster.write("s", insert={"e": [["t", MAX]]})
        eventually(lambda: cluster.ok("operator", "GET", "/v1/status")["programs"][0].get("waiting_tenants"))
        if not is_mended_late:
            mend()
        cluster.define(REVISION)
        applying = subprocess.Popen([cluster.binary, "apply", cluster.folder / "network.toml"], env=cluster.access())
        for pid in (paused := eventually(added, pause=0.01)):
            os.kill(pid, signal.SIGSTOP)
        time.sleep(3)
        if is_mended_late:
            mend()
        for pid in paused:
            os.kill(pid, signal.SIGCONT)
        assert applying.wait(120) == 0

        cluster.write("s", alone=True, insert={"e": [["t", 21]]})
        reach(cluster.write("s", alone=True, delete={"e": [["t", 21]]}))
        diffs = [(it.get("merged", False), it["changes"]) for it in seen[1:] if it.get("merged") or it["changes"]]
        assert [is_merged for is_merged, _ in diffs] == [True, False, False], f"it has waited again: {diffs}"


@pytest.mark.bug(290)
def test_rules_that_would_stop_a_mended_tenant_do_not_come_into_force():
    with Cluster({"network.toml": NETWORK, "s.dl": E, "p.dl": RULES}) as cluster:
        cluster.register("t", "q", ".decl a(x: number) .output a a(x) :- o(_, x).")
        cluster.write("s", insert={"e": [["t", MAX]]})
        eventually(lambda: cluster.ok("operator", "GET", "/v1/status")["programs"][0].get("waiting_tenants"))
        position = cluster.write("s", delete={"e": [["t", MAX]]}, insert={"e": [["t", MAX - 1]]})
        eventually(lambda: cluster.once("tenant:t", "GET", f"/v1/queries/q/answer?at_least=s:{position}")[0] == 200, 60)

        cluster.define({"p.dl": RULES.replace("x + 1", "x + 2")})
        command = [cluster.binary, "apply", cluster.folder / "network.toml", "--timeout", "15s"]
        applied = subprocess.run(command, env=cluster.access(), capture_output=True, text=True)
        assert applied.returncode == 1 and "did not catch up" in applied.stderr, applied
