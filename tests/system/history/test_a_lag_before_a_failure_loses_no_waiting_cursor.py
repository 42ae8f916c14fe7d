"""A watch that waits for a failed program gets its merged diff, also if the program lagged before it failed.

`a` reads a program, and `b` only a source. A watch of both has its last id 2 s before the program stalls. Other
watches follow `b` alone, so the tenant is forked, and more than its quota `history` is written. The program fails at
the first cut of its lag, for longer than the retention, and is repaired. The second evaluator is paused, so that the
one with the fork saves the answer. In the control the program fails without lagging.
"""

import http.client
import os
import signal
import threading
import time
from contextlib import closing, suppress

import pytest
from harness import Cluster, events, eventually

FILES = {
    "network.toml": """sources.s.schema = "s.dl"
programs.p = { rules = "p.dl", inputs.job = "s.job" }
views.item = { from = "s.item", tenant_column = "t" }
views.done = { from = "p.done", tenant_column = "t" }
quotas.t.history = "8KiB"
""",
    "s.dl": ".decl item(t: symbol, n: number, pad: symbol)\n.decl job(t: symbol, n: number)",
    "p.dl": ".decl job, done(t: symbol, n: number) .input job .output done done(t, n) :- job(t, n), n * n > 0.",
}
BAD = {"job": [["t", 2**62]]}


class Reader(threading.Thread):
    """Follows a watch, and resumes after its last id whenever the stream ends."""

    def __init__(self, cluster, target, cursor=None):
        super().__init__(daemon=True)
        self.cluster, self.target, self.cursor, self.position, self.gone = cluster, target, cursor, 0, None
        self.start()

    def run(self):
        while not self.gone:
            target = f"/v1/watch?{self.target}" + (f"&after={self.cursor}" if self.cursor else "")
            with (
                suppress(OSError, http.client.HTTPException),
                closing(self.cluster.send("tenant:t", "GET", target, timeout=60)) as watch,
            ):
                self.gone = watch.status == 410 and watch.read()
                for _, cursor, event in events(watch) if watch.status == 200 else ():
                    if cursor:
                        self.cursor, self.position = cursor, event["positions"]["s"]
            time.sleep(0.2)


@pytest.mark.bug(1490)
@pytest.mark.slow
@pytest.mark.timeout(200)
@pytest.mark.parametrize("lags", [True, False], ids=["trigger", "control"])
def test_a_lag_before_a_failure_loses_no_waiting_cursor(lags):
    with Cluster(FILES, "--retention", "10s") as cluster:

        def write(n):
            return cluster.append("s", insert={"item": [["t", n, os.urandom(600).hex()]], "job": [["t", n]]})

        cluster.register("t", "a", ".decl o(n: number) .output o o(n) :- done(_, n).")
        cluster.register("t", "b", ".decl o(n: number, p: symbol) .output o o(n, p) :- item(_, n, p).")
        position = write(1)
        # Several, so that both copies of the evaluator have one.
        ahead = [Reader(cluster, "queries=b") for _ in range(6)]
        both = Reader(cluster, "queries=a,b&progress_ms=60000")
        eventually(lambda: all(it.position >= position for it in [both, *ahead]), 30)
        last_id = both.cursor
        cluster.signal("query-0-1", signal.SIGSTOP)
        time.sleep(2)
        programs = [node["name"] for node in cluster.nodes("program") if lags]
        for name in programs:
            cluster.signal(name, signal.SIGSTOP)
        cluster.append("s", insert=BAD)
        for n in range(2, 50):
            write(n)
            time.sleep(0.05)
        time.sleep(1.5)
        for name in programs:
            cluster.signal(name, signal.SIGCONT)
        time.sleep(3)
        cluster.signal("query-0-1", signal.SIGCONT)
        time.sleep(17)
        away = Reader(cluster, "queries=a,b", last_id)
        time.sleep(1)
        position = cluster.append("s", delete=BAD)
        eventually(lambda: all(it.position >= position or it.gone for it in (both, away)), 60)
        assert {"connected": both.gone, "away": away.gone} == {"connected": False, "away": False}
