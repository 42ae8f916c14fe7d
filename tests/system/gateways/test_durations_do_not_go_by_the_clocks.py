"""Silences, lags and ages are right after the clocks were two hours ahead for a moment."""

import time

import pytest
from harness import Cluster, eventually, wait_for
from harness.clocks import FastClock
from harness.steps import await_failure, read, status

FILES = {
    "s.dl": ".decl f(x: number)",
    "p.dl": ".input f .decl o(n: number) .output o o(n) :- n = sum x : { f(x) }.",
    "network.toml": """sources.s = { schema = "s.dl", expect_every = "2s" }
        sources.hourly = { schema = "s.dl", expect_every = "1h" }
        programs.p = { rules = ["s.dl", "p.dl"], inputs.f = "s.f" }
        views.f = { from = "s.f", public = true }""",
}


@pytest.fixture
def clock(monkeypatch):
    clock = FastClock(Cluster(FILES, "--retention", "2s"), monkeypatch)
    with clock.cluster as cluster:
        cluster.register("t", "q", ".decl q(n: number) .output q q(n) :- f(n).")
        yield clock


@pytest.mark.bug(1020)
def test_a_source_is_stale_once_it_has_been_silent_and_no_sooner(clock):
    clock.leap()
    position = clock.cluster.write("s", insert={"f": [[1]]})
    assert wait_for(lambda: read(clock.cluster, position)[1].get("stale") == ["s"], 20)
    assert status(clock.cluster)["stale"] == ["s"]


def test_a_source_is_stale_at_once_after_a_long_stop(clock):
    clock.cluster.write("hourly", insert={"f": [[1]]})
    clock.cluster.stop()
    clock.file.write_bytes(bytes(7200))
    clock.cluster.start()
    assert wait_for(lambda: "hourly" in status(clock.cluster)["stale"], 20)


@pytest.mark.bug(1015)
def test_a_subscription_whose_reader_has_gone_lags(clock):
    cluster, path = clock.cluster, "/v1/subscriptions/all"
    cluster.ok("tenant:t", "PUT", path, {"queries": ["q"]})
    clock.leap()

    def acknowledge():
        cursor = read(cluster, cluster.write("s", insert={"f": [[1]]}))[1]["cursor"]
        return cluster.call("tenant:t", "POST", f"{path}/acks", {"cursor": cursor})[0] == 204

    eventually(acknowledge)
    assert wait_for(lambda: 3000 < cluster.ok("tenant:t", "GET", path)["lag_ms"] < 600_000, 20)


@pytest.mark.bug(1015)
def test_a_failure_is_as_old_as_it_is(clock):
    clock.cluster.write("s", insert={"f": [[1], [2**63 - 1]]})
    await_failure(clock.cluster)
    clock.leap()
    time.sleep(6)
    assert wait_for(lambda: 5000 < status(clock.cluster)["programs"][0]["lag_ms"] < 600_000, 20)
