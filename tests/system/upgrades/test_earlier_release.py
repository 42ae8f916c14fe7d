"""Against the real binary of the last release, which EARLIER_BINARY names. `scripts/test` builds it."""

import os
import threading
from contextlib import closing
from itertools import count

import pytest
from harness import BINARY, Cluster, events, eventually
from harness.steps import await_failure, await_floor, read

EARLIER = os.environ.get("EARLIER_BINARY", "")
pytestmark = pytest.mark.skipif(not EARLIER, reason="EARLIER_BINARY is not set")

FILES = {
    "network.toml": '[sources.s]\nschema = "s.dl"\n[programs.p]\nrules = "p.dl"\ninputs.item = ["s.item"]\n'
    '[views.even]\nfrom = ["p.even"]\npublic = true\n',
    "s.dl": ".decl item(n: number)\n",
    "p.dl": ".decl item, even(n: number) .input item .output even even(n) :- item(n), n % 2 = 0.\n",
}
QUERY = ".decl answer(n: number) .output answer answer(n) :- even(n)."
WINDOW = 50


class Writer(threading.Thread):
    """Write N inserts N, and deletes the item of a window before. It is repeated until it is confirmed."""

    def __init__(self, cluster):
        super().__init__(daemon=True)
        self.cluster, self.confirmed, self.is_done = cluster, 0, False
        self.urls = cluster.urls()

    def run(self):
        for n in count(1):
            body = {"producer": "w", "seq": n, "insert": {"item": [[n]]}, "delete": {"item": [[n - WINDOW]]}}
            request = "source:s", "POST", "/v1/sources/s/transactions", body
            status, reply = self.cluster.call(*request, url=self.urls[n % len(self.urls)], patience=120)
            assert (status, reply["position"]) == (200, n)
            self.confirmed = n
            if self.is_done:
                return

    def go_on(self, writes):
        goal = self.confirmed + writes
        eventually(lambda: self.confirmed >= goal)


class Subscriber:
    """Checks its rows against the position of every event."""

    def __init__(self, cluster):
        self.cluster, self.rows, self.cursor, self.position = cluster, set(), None, 0

    def follow_to(self, position):
        while self.position < position:
            target = "/v1/watch?queries=q" + (f"&after={self.cursor}" if self.cursor else "")
            with closing(self.cluster.open("tenant:t", "GET", target)) as watch:
                assert watch.status in (200, 503), watch.read()
                for kind, cursor, event in events(watch):
                    if kind in ("snapshot", "diff"):
                        self.take(kind, cursor, event)
                    if self.position >= position:
                        break

    def take(self, kind, cursor, event):
        assert (kind == "snapshot") == (self.cursor is None)
        inserted, deleted = ({n for [n] in event["changes"]["q"].get(part, [])} for part in ("insert", "delete"))
        assert deleted <= self.rows and not inserted & self.rows
        self.rows, self.cursor, self.position = self.rows - deleted | inserted, cursor, event["positions"]["s"]
        assert self.rows == {n for n in range(max(1, self.position - WINDOW + 1), self.position + 1) if n % 2 == 0}


@pytest.mark.parametrize("hosts", [1, 3])
@pytest.mark.parametrize("end", [Cluster.stop, Cluster.crash], ids=["stopped", "killed"])
def test_a_cluster_under_load_is_upgraded_and_its_subscribers_resume(end, hosts):
    with Cluster(FILES, hosts=hosts, binary=EARLIER) as cluster:
        cluster.register("t", "q", QUERY)
        writer, early, late = Writer(cluster), Subscriber(cluster), Subscriber(cluster)
        writer.start()
        writer.go_on(100)
        early.follow_to(100)
        late.follow_to(100)
        late.follow_to(600)
        end(cluster)
        cluster.binary = BINARY
        cluster.start()
        writer.go_on(200)
        writer.is_done = True
        writer.join()
        for subscriber in (early, late):
            subscriber.follow_to(writer.confirmed - 1)


def test_a_host_that_is_upgraded_alone_is_refused_and_says_what_to_do():
    with Cluster(FILES, hosts=3, binary=EARLIER) as cluster:
        cluster.register("t", "q", QUERY)
        cluster.write("s", insert={"item": [[2]]})
        cluster.stop(3)
        earlier_urls, cluster.binary = cluster.urls(), BINARY
        cluster.launch(3)
        eventually(lambda: "Stop all hosts" in cluster.log(3))
        cluster.ok("source:s", "POST", "/v1/sources/s/transactions", {"insert": {"item": [[4]]}}, url=earlier_urls[0])
        assert all(up.poll() is None for up in cluster.ups.values())
        assert not any("malformed" in cluster.log(host) for host in (1, 2, 3))
        assert cluster.log(3).count("Stop all hosts") < 100
        cluster.stop()
        cluster.start()
        assert sorted(cluster.ok("tenant:t", "GET", "/v1/queries/q/answer?at_least=s:2")["rows"]) == [[2], [4]]

        cluster.stop(3)
        cluster.binary = EARLIER
        cluster.launch(3)
        assert cluster.ups[3].wait(60) == 1
        assert "format 13" in cluster.log(3).splitlines()[-1]


def test_the_answers_that_it_has_saved_for_cursors_and_before_a_failure_serve_after_the_upgrade():
    files = {
        "network.toml": """sources.s.schema = "s.dl"
            programs.p = { rules = ["s.dl", "p.dl"], inputs.f = "s.f" }
            views.o = { from = "p.o", public = true }""",
        "s.dl": ".decl f(x: number)",
        "p.dl": ".input f .decl o(n: number) .output o o(n) :- n = sum x : { f(x) }.",
    }
    with Cluster(files, "--retention", "5s", binary=EARLIER) as cluster:

        def cursor_after(n):
            return read(cluster, cluster.write("s", insert={"f": [[n]]}))[1]["cursor"]

        def acknowledge():
            cursor = cursor_after(1)
            status, _ = cluster.call("tenant:t", "POST", "/v1/acks", {"queries": ["q"], "cursor": cursor})
            return status == 204 and cursor

        cluster.register("t", "q", ".decl q(n: number) .output q q(n) :- o(n).")
        acked = eventually(acknowledge)
        waiting = cursor_after(2)
        cluster.write("s", insert={"f": [[2**63 - 1]]})
        await_failure(cluster)
        await_floor(cluster)
        cluster.stop()
        cluster.binary = BINARY
        cluster.start()
        await_floor(cluster)
        cluster.write("s", delete={"f": [[2**63 - 1]]}, insert={"f": [[4]]})
        for cursor, had in (waiting, 3), (acked, 1):
            with cluster.open("tenant:t", "GET", f"/v1/watch?queries=q&after={cursor}") as response:
                assert response.status == 200, response.read()
                diff = next(event for kind, _, event in events(response) if kind == "diff")
            assert diff["changes"] == {"q": {"insert": [[7]], "delete": [[had]]}}
