"""A held merged diff is sent once it is released, although the history has moved on since the notice."""

import time

import pytest
from harness import Cluster, events, eventually, merged_diff, wait_for
from harness.steps import await_floor, is_served, status

T, S = "tenant:t", "/v1/subscriptions/s"
NETWORK = "sources.s.schema = 's.dl'\nviews.e = { from = 's.e', tenant_column = 't' }\n"


@pytest.mark.bug(323)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_released_diff_is_sent(trigger):
    quota = "quotas.default.history = '64KiB'" if trigger else ""
    with Cluster({"network.toml": NETWORK + quota, "s.dl": ".decl e(t: symbol, x: symbol)"}) as cluster:
        cluster.register("t", "q", ".decl q(x: symbol) .output q q(x) :- e(_, x).")
        cluster.ok(T, "PUT", S, {"queries": ["q"], "hold_above": 500})
        response = cluster.open(T, "GET", f"{S}/events")
        cursor = next(cursor for kind, cursor, _ in events(response) if kind == "snapshot")
        cluster.ok(T, "POST", f"{S}/acks", {"cursor": cursor})
        response.close()

        cluster.write("s", insert={"e": [["t", f"machine-{x * 0x9E3779B97F4A7C15 % 2**64}"] for x in range(20_000)]})
        time.sleep(6)

        released = []
        for kind, _, event in events(cluster.open(T, "GET", f"{S}/events?after=acked")):
            if kind == "diff":
                assert len(event["changes"]["q"]["insert"]) == 20_000
                return
            assert kind != "error", event
            if kind == "waiting":
                assert len(released) < 5, f"a diff that is released while its reader waits must be sent: {released}"
                time.sleep(2)
                cluster.ok(T, "POST", f"{S}/release", {"cursor": event["cursor"]})
                released.append((event["since_cut"], event["rows"]))
        pytest.fail("the stream ended")


def subscribe(cluster):
    cluster.register("t", "q", ".decl q(x: symbol) .output q q(x) :- e(_, x).")
    cluster.ok(T, "PUT", S, {"queries": ["q"], "hold_above": 500})

    def acknowledge():
        cursor = cluster.ok(T, "GET", "/v1/queries/q/answer")["cursor"]
        code, reply = cluster.call(T, "POST", f"{S}/acks", {"cursor": cursor})
        assert code in (204, 410), reply
        return code == 204 and cursor

    return eventually(acknowledge)


def insert(cluster, *bounds):
    rows = [["t", f"machine-{x * 0x9E3779B97F4A7C15 % 2**64}"] for x in range(*bounds)]
    assert is_served(cluster, cluster.write("s", insert={"e": rows}))
    return sorted(row[1:] for row in rows)


def read(cluster):
    with cluster.open(T, "GET", f"{S}/events?after=acked") as response:
        assert response.status == 200, response.read()
        yield from (event for kind, _, event in events(response) if kind in ("diff", "waiting", "error"))


@pytest.mark.bug(323)
def test_a_released_diff_is_sent_after_the_whole_history_has_been_replaced():
    network = NETWORK + "quotas.default.history = '64KiB'"
    with Cluster({"network.toml": network, "s.dl": ".decl e(t: symbol, x: symbol)"}, "--replicas", 1) as cluster:

        def await_trimming(cursor):
            eventually(lambda: merged_diff(cluster.open(T, "GET", f"/v1/watch?queries=q&after={cursor}")), pause=0.5)

        cursor = subscribe(cluster)
        first = insert(cluster, 20_000)
        await_trimming(cursor)
        stream = read(cluster)
        notice = next(stream)
        second = insert(cluster, 20_000, 40_000)
        await_trimming(notice["cursor"])

        cluster.ok(T, "POST", f"{S}/release", {"cursor": notice["cursor"]})
        diff = next(stream)
        assert diff.get("cut") == notice["since_cut"], f"it is held again: {diff}"
        assert sorted(diff["changes"]["q"]["insert"]) == first

        notice = next(stream)
        assert (notice.get("code"), notice.get("rows")) == ("held", 20_000), "nobody has released the later rows"
        cluster.ok(T, "POST", f"{S}/release", {"cursor": notice["cursor"]})
        assert sorted(next(stream)["changes"]["q"]["insert"]) == second


@pytest.mark.bug(323)
def test_a_merged_diff_that_is_released_while_its_reader_is_away_is_sent():
    with Cluster({"network.toml": NETWORK, "s.dl": ".decl e(t: symbol, x: symbol)"}, "--retention", "25s") as cluster:
        subscribe(cluster)
        rows = insert(cluster, 1000)
        await_floor(cluster)
        notice = next(read(cluster))
        eventually(lambda: next(read(cluster))["since_cut"] > notice["since_cut"], pause=0.5)

        cluster.ok(T, "POST", f"{S}/release", {"cursor": notice["cursor"]})
        diff = next(read(cluster))
        assert diff.get("cut") == notice["since_cut"], f"it is held again: {diff}"
        assert sorted(diff["changes"]["q"]["insert"]) == rows


@pytest.mark.bug(466)
def test_a_reader_that_keeps_coming_back_for_a_released_diff_lets_the_floor_pass():
    with Cluster({"network.toml": NETWORK, "s.dl": ".decl e(t: symbol, x: symbol)"}, "--retention", "3s") as cluster:
        subscribe(cluster)
        insert(cluster, 1000)
        await_floor(cluster)
        notice = next(read(cluster))
        cluster.ok(T, "POST", f"{S}/release", {"cursor": notice["cursor"]})
        assert wait_for(lambda: next(read(cluster)) and status(cluster)["floor"] > notice["since_cut"], 60, pause=0.2)
