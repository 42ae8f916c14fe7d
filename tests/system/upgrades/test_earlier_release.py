"""Against the real binary of the last release, which EARLIER_BINARY names. `scripts/test` builds it."""

import os
import threading
from contextlib import closing
from itertools import count

import pytest
from harness import BINARY, Cluster, events, eventually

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
        assert "format 12" in cluster.log(3).splitlines()[-1]
