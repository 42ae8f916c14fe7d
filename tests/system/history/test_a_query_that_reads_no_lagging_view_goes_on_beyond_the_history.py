"""While a program lags, a tenant's queries that do not read it go on, however far beyond its quota `history`.

The query `a` reads a program, and `b` only a source. Both copies of the program are paused. A reader follows `b` while
ten times the quota is written. Once the program is back, a reader of both that has waited must get all that it lacks.
"""

import os
import signal
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest
from harness import Cluster, events

FILES = {
    "network.toml": """sources.s.schema = "s.dl"
programs.p = { rules = "p.dl", inputs.job = "s.job" }
views.item = { from = "s.item", tenant_column = "t" }
views.done = { from = "p.done", tenant_column = "t" }
quotas.t.history = "8KiB"
""",
    "s.dl": ".decl item(t: symbol, n: number, pad: symbol)\n.decl job(t: symbol, n: number)",
    "p.dl": ".decl job, done(t: symbol, n: number) .input job .output done done(t, n) :- job(t, n).",
}
ROWS = 200


class Reader:
    """Checks that it has exactly the rows of each event's position, as write N inserts N."""

    def __init__(self, cluster, queries):
        self.cluster, self.rows, self.cursor, self.position = cluster, {query: [] for query in queries}, None, 0

    def follow_to(self, position):
        for _ in range(50):
            target = f"/v1/watch?queries={','.join(self.rows)}" + (f"&after={self.cursor}" if self.cursor else "")
            with closing(self.cluster.open("tenant:t", "GET", target)) as watch:
                assert watch.status == 200, watch.read()
                for kind, cursor, event in events(watch):
                    if kind in ("snapshot", "diff"):
                        self.take(cursor, event)
                    if self.position >= position:
                        return
        pytest.fail(f"it stays at {self.position}")

    def take(self, cursor, event):
        self.cursor, self.position = cursor, event["positions"]["s"]
        for query, rows in self.rows.items():
            rows.extend(row[0] for row in event["changes"].get(query, {}).get("insert", []))
            assert sorted(rows) == list(range(1, self.position + 1))


@pytest.mark.bug(1311)
@pytest.mark.parametrize("is_acked", [False, True], ids=["plain", "acknowledged"])
def test_a_query_that_reads_no_lagging_view_goes_on(is_acked):
    def write(n):
        return cluster.append("s", insert={"item": [["t", n, os.urandom(200).hex()]], "job": [["t", n]]})

    pool = ThreadPoolExecutor()
    with Cluster(FILES) as cluster:
        cluster.register("t", "a", ".decl o(n: number) .output o o(n) :- done(_, n).")
        cluster.register("t", "b", ".decl o(n: number, p: symbol) .output o o(n, p) :- item(_, n, p).")
        ahead, both, idle = (Reader(cluster, queries) for queries in ("b", "ab", "b"))
        write(1)
        both.follow_to(1)
        programs = [node["name"] for node in cluster.nodes("program")]
        for name in programs:
            cluster.signal(name, signal.SIGSTOP)
        waiting = pool.submit(both.follow_to, ROWS)
        for n in range(2, ROWS + 1):
            write(n)
            if n % 20 == 0:
                pool.submit(ahead.follow_to, n).result(timeout=30)
            if n == 20:
                idle.follow_to(n)
            if n == 20 and is_acked:
                cluster.ok("tenant:t", "POST", "/v1/acks", {"queries": ["b"], "cursor": idle.cursor})
        pool.submit(idle.follow_to, ROWS).result(timeout=30)

        for name in programs:
            cluster.signal(name, signal.SIGCONT)
        waiting.result(timeout=60)
