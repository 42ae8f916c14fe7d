"""A released diff is sent, though it has been trimmed and the subscription's queries have changed or failed."""

import time

import pytest
from harness import Cluster, events

T, S = "tenant:t", "/v1/subscriptions/u"
NETWORK = """sources.s.schema = "s.dl"
views.e = { from = "s.e", tenant_column = "t" }
views.f = { from = "s.f", tenant_column = "t" }
"""


def name_of(x):
    return f"vm-{x * 0x9E3779B97F4A7C15 % 2**64}"


@pytest.mark.parametrize(
    "case",
    [
        pytest.param("trigger-put-write-reopen", marks=pytest.mark.bug(323)),
        pytest.param("trigger-write-put-write-put", marks=pytest.mark.bug(323)),
        pytest.param("trigger-write-fail", marks=pytest.mark.bug(323)),
        pytest.param("trigger-put-write-fail-reopen", marks=pytest.mark.bug(323)),
        pytest.param("trigger-write-fail-put", marks=pytest.mark.bug(323)),
        "control-write-reopen",
        "control-roomy-put-write-reopen",
        "control-roomy-write-fail",
    ],
)
def test_a_released_diff_is_sent_though_the_subscription_has_changed(case):
    files = {
        "network.toml": NETWORK + "quotas.t.history = '64KiB'" * ("roomy" not in case),
        "s.dl": ".decl e(t: symbol, x: symbol) .decl f(t: symbol, n: number)",
    }
    with Cluster(files, "--replicas", 1) as cluster:

        def insert(start, count):
            cluster.write("s", insert={"e": [["t", name_of(x)] for x in range(start, start + count)]})

        def read(after=""):
            response = cluster.open(T, "GET", f"{S}/events?progress_ms=300{after}", timeout=8)
            return ((cursor, data) for kind, cursor, data in events(response) if kind != "progress")

        for name in "ab":
            cluster.register("t", name, ".decl q(x: symbol) .output q q(x) :- e(_, x).")
        cluster.register("t", "x", ".decl q(n: number) .output q q(n * n) :- f(_, n).")
        cluster.ok(T, "PUT", S, {"queries": ["a", "x"], "hold_above": 500})
        stream = read()
        cursor = next(stream)[0]
        insert(0, 1000)
        notice = next(data for _, data in stream if data)
        assert notice["code"] == "held"
        for n, step in enumerate(case.replace("-roomy", "").split("-")):
            if step == "put":
                cluster.ok(T, "PUT", S, {"queries": ["a", "x", "b"][: 3 if n < 3 else 1], "hold_above": 500})
            if step == "write":
                insert(20_000 * n, 20_000)
                time.sleep(3)
            if step == "fail":
                cluster.write("s", insert={"f": [["t", 2**40]]})
            if step == "reopen":
                stream = read(f"&after={cursor}")
            time.sleep(0.5)
        cluster.ok(T, "POST", f"{S}/release", {"cursor": notice["cursor"]})
        seen, end = [], time.monotonic() + 10
        try:
            for cursor, data in stream:
                if data:
                    seen.append({key: data[key] for key in ("code", "since_cut", "rows", "cut") if key in data})
                if cursor or time.monotonic() > end:
                    break
        except TimeoutError:
            pass
        assert any(it.get("cut") == notice["since_cut"] for it in seen), (
            f"cut {notice['since_cut']} is released, and the reader gets only {seen}"
        )
        assert data["changes"].keys() == {"a"} and not data["changes"]["a"].get("delete")
        assert sorted(data["changes"]["a"]["insert"]) == sorted([name_of(x)] for x in range(1000))
