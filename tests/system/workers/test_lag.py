"""Writes are throttled once a program is 2 s behind and losing ground, also if it is a recursion on workers."""

import threading
import time
from itertools import count

import pytest
from harness import Cluster, HarnessError
from harness.steps import is_served, status

pytestmark = pytest.mark.timeout(300)

NETWORK = """
sources.s.schema = "s.dl"
programs.p = { rules = "p.dl", inputs.n = "s.n", workers = 2 }
views.item = { from = "p.item", public = true }
"""
HEAD = ".decl n, item(x: number) .input n .output item .decl r(x: number, i: number) r(x, 0) :- n(x). "
QUERY = ".decl a(x: number) .output a a(x) :- item(x)."


def cluster_with(rules):
    return Cluster({"network.toml": NETWORK, "s.dl": ".decl n(x: number)", "p.dl": HEAD + rules}, "--replicas", 1)


def assert_a_write_is_refused(cluster, first, seconds):
    """Up to four writes are in flight. One at a time, a slow disk would let the program keep up with them.

    Those are only delayed. So once the source is throttled, they no longer wait for one another.
    """

    def write(n):
        code, answer = cluster.once("source:s", "POST", "/v1/sources/s/transactions", {"insert": {"n": [[n]]}})
        if code == 503 and "evaluation_lag" in str(answer):
            is_refused.set()
        in_flight.release()

    deadline, is_refused, in_flight = time.monotonic() + seconds, threading.Event(), threading.Semaphore(4)
    for n in count(first):
        if n % 10 == 0 and status(cluster)["throttled"] == ["s"]:
            in_flight.release(20)
        in_flight.acquire()
        threading.Thread(target=write, args=[n], daemon=True).start()
        if is_refused.wait(0.02):
            return
        if time.monotonic() > deadline:
            break
    lag = max(node["lag_ms"] for node in status(cluster)["nodes"] if node["role"] == "program") / 1000
    assert lag <= 15, f"no write was refused, and the program is {lag:.0f} s behind"
    raise HarnessError(f"after {n} writes the program is only {lag:.0f} s behind")


@pytest.mark.slow
@pytest.mark.bug(194)
def test_a_recursion_of_3000_rounds_has_writes_refused():
    rules = "r(x, i + 1) :- r(x, i), i < 3000, j = range(0, 10000), j * (x + i + 1) = 0. item(x) :- r(x, 3000)."
    with cluster_with(rules) as cluster:
        cluster.register("t", "q", QUERY)
        for n in 0, 1:
            began = time.monotonic()
            assert is_served(cluster, cluster.write("s", insert={"n": [[n]]}))
        # A slow machine has longer, by what one write takes it.
        assert_a_write_is_refused(cluster, 2, max(45, 80 * (time.monotonic() - began)))


@pytest.mark.bug(194)
@pytest.mark.no_handicap("late-cuts", reason="a refusal takes four cuts, and each would have 35 costly writes")
def test_a_recursion_of_20_costly_rounds_has_writes_refused():
    rules = "r(x, i + 1) :- r(x, i), i < 20, j = range(0, 400000), j * (x + i + 1) % 1000003 = 0. item(x) :- r(x, 20)."
    with cluster_with(rules) as cluster:
        cluster.register("t", "q", QUERY)
        assert is_served(cluster, cluster.write("s"))
        assert_a_write_is_refused(cluster, 1, 25)
