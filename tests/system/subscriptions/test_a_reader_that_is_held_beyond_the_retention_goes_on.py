"""A reader that has acknowledged all its events is held for longer than the retention, and still comes to its diff.

Meanwhile the registry forgets a query of its subscription, or an order for a snapshot lapses.
"""

import queue
import threading
from contextlib import contextmanager, suppress
from http.client import HTTPException

import pytest
from harness import Cluster, events
from harness.steps import await_failure, await_floor, is_served, numbers

T, S = "tenant:t", "/v1/subscriptions/s"
FILES = {
    "s.dl": ".decl e, bad(n: number)",
    "p.dl": ".decl e, bad, o(n: number) .input e, bad .output o o(n) :- e(n). o(n * n) :- bad(n).",
    "network.toml": """sources.s.schema = "s.dl"
        programs.p = { rules = "p.dl", inputs = "s.*" }
        views.o = { from = "p.o", public = true }""",
}
RULES, BAD = ".decl q(n: number) .output q q(n) :- o(n).", {"bad": [[2**62]]}


def read(cluster, items):
    """Acknowledges the snapshot, and resumes from that whenever its stream breaks. It wants no progress."""
    start = ""
    with suppress(OSError, HTTPException):
        while True:
            with cluster.open(T, "GET", f"{S}/events?progress_ms=60000{start}") as response:
                if response.status not in (200, 503):
                    return items.put(("error", response.read()))
                with suppress(OSError, HTTPException):
                    for kind, cursor, event in events(response):
                        if kind == "snapshot":
                            cluster.ok(T, "POST", f"{S}/acks", {"cursor": cursor})
                            start = f"&after={cursor}"
                        if kind not in ("comment", "progress"):
                            items.put((event["code"] if kind == "waiting" else kind, event))


@contextmanager
def held_reader(queries):
    """Gives its cluster, and a queue of all that it gets after the notice."""
    with Cluster(FILES, "--retention", "3s") as cluster:
        cluster.register("t", "q", RULES)
        cluster.register("t", "other", RULES.replace("o(n).", "o(n), n < 0."))
        cluster.ok(T, "PUT", S, {"queries": queries, "hold_above": 5})
        cluster.register("t", "later", RULES)
        assert is_served(cluster, cluster.write("s", delete={"e": [[-1]]}), "later")
        items = queue.Queue()
        threading.Thread(target=read, args=(cluster, items), daemon=True).start()
        assert items.get(timeout=60)[0] == "snapshot"
        pass_a_retention(cluster)
        cluster.write("s", insert={"e": numbers(10)})
        assert items.get(timeout=60)[0] == "held"
        yield cluster, items


def pass_a_retention(cluster):
    cluster.write("s", delete={"e": [[-1]]})
    await_floor(cluster)


def await_diff(cluster, items):
    """Releases each diff that the reader is told of from now on, until it gets one."""
    while (item := items.get(timeout=30))[0] in ("held", "program_failed"):
        if item[0] == "held":
            cluster.ok(T, "POST", f"{S}/release", {"cursor": item[1]["cursor"]})
    assert item[0] == "diff", f"the reader has lost its place: {item}"
    assert sorted(item[1]["changes"]["q"]["insert"]) == numbers(10)


@pytest.mark.bug(1260)
def test_a_deleted_query_is_forgotten():
    with held_reader(["q", "other"]) as (cluster, items):
        cluster.ok(T, "DELETE", "/v1/queries/other")
        for _ in range(3):
            pass_a_retention(cluster)
        await_diff(cluster, items)


@pytest.mark.bug(1421)
def test_an_order_lapses():
    with held_reader(["q"]) as (cluster, items):
        for queries in ["q", "other"], ["q"], ["q"], ["q"]:
            cluster.ok(T, "PUT", S, {"queries": queries, "hold_above": 5})
            pass_a_retention(cluster)
        cluster.write("s", insert=BAD)
        await_failure(cluster)
        cluster.ok(T, "POST", f"{S}/resnapshot")
        while items.get(timeout=30)[0] != "program_failed":
            pass
        cluster.write("s", delete=BAD)
        await_diff(cluster, items)
