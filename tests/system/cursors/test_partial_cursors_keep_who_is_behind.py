"""A stream that resumes with a tenant behind goes on from just the rows that its client has, or is refused."""

import pytest
from harness import Cluster, events, eventually
from harness.steps import await_floor

MAX, S = 2**63 - 1, "/v1/subscriptions/all"
EVENTS = f"{S}/events?partial=ok&progress_ms=50"
FILES = {
    "network.toml": """sources.s.schema = "s.dl"
        programs.p = { rules = "p.dl", inputs.port = "s.port" }
        views.next = { from = "p.next", tenant_column = "t" }
        views.vm = { from = "s.vm", tenant_column = "t" }
        """,
    "s.dl": ".decl port(t: symbol, n: number) .decl vm(t: symbol, x: symbol)",
    "p.dl": """.decl port(t: symbol, n: number) .input port
        .decl next(t: symbol, n: number) .output next next(t, n + 1) :- port(t, n).""",
}
QUERIES = {
    "plain": ".decl a(t: symbol, x: symbol) .output a a(t, x) :- vm(t, x).",
    "waiting": ".decl a(t: symbol, n: number) .output a a(t, 2 * n) :- next(t, n).",
}


def stream(cluster, target):
    """The events and their ids. Like any client, it resumes when it is interrupted."""
    while True:
        with cluster.open("operator", "GET", target) as response:
            assert response.status in (200, 503), response.read()
            for _, cursor, event in events(response) if response.status == 200 else ():
                if event and "cut" in event:
                    target = f"{target.partition('&after=')[0]}&after={cursor}"
                if event and event.get("code") != "unavailable":
                    yield cursor, event


def first(items, key):
    return next((cursor, event) for cursor, event in items if event.get(key) or "code" in event)


def leave_a_tenant_behind(cluster, **settings):
    """Returns a cursor at which the tenant `late` is behind, for the query `waiting` alone."""
    for name, rules in QUERIES.items():
        cluster.ok("operator", "PUT", f"/v1/queries/{name}", rules)
    cluster.ok("operator", "PUT", S, {"queries": list(QUERIES), **settings})
    cluster.write("s", insert={"port": [["late", 1], ["other", 1]]})
    cluster.ok("operator", "GET", "/v1/queries/waiting/answer?at_least=s:1")
    cluster.write("s", insert={"port": [["late", MAX]]})
    return next(cursor for cursor, event in stream(cluster, EVENTS) if event.get("behind"))


@pytest.mark.bug(465)
def test_an_acknowledged_cursor_does_not_stand_for_one_with_other_tenants_behind():
    with Cluster(FILES, "--retention", "8s") as cluster:
        partial = stream(cluster, f"{EVENTS}&after={leave_a_tenant_behind(cluster)}")
        whole = stream(cluster, "/v1/watch?queries=plain")
        next(whole)
        cluster.write("s", insert={"vm": [["late", "x"], ["other", "y"]]})
        cluster.ok("operator", "POST", "/v1/acks", {"queries": ["plain"], "cursor": first(whole, "changes")[0]})
        cursor, diff = first(partial, "changes")
        assert diff["changes"]["plain"]["insert"] == [["other", "y"]]
        position = cluster.write("s", insert={"vm": [["other", "z"]]})
        cluster.ok("operator", "GET", f"/v1/queries/plain/answer?at_least=s:{position}")
        await_floor(cluster)
        with cluster.open("operator", "GET", f"/v1/watch?queries=plain&partial=ok&after={cursor}") as response:
            assert response.status == 410, "the client would never get the row of the tenant that was behind"


@pytest.mark.bug(394)
@pytest.mark.parametrize("end", ["fails", "is-deleted"])
def test_an_acknowledged_cursor_outlasts_the_only_query_for_which_a_tenant_is_behind(end):
    with Cluster(FILES, "--retention", "5s") as cluster:
        leave_a_tenant_behind(cluster)
        reader = stream(cluster, EVENTS)
        eventually(lambda: cluster.call("operator", "POST", f"{S}/acks", {"cursor": next(reader)[0]})[0] == 204)
        reader.close()
        rows = [["late", "x"], ["other", "y"]]
        position = cluster.write("s", insert={"vm": rows, "port": [["other", MAX - 1 if end == "fails" else 2]]})
        status, _ = cluster.call("operator", "GET", f"/v1/queries/waiting/answer?partial=ok&at_least=s:{position}")
        assert status == (409 if end == "fails" else 200)
        if end == "is-deleted":
            cluster.ok("operator", "DELETE", "/v1/queries/waiting")
        for _ in range(2):
            await_floor(cluster)
        cluster.ok("operator", "PUT", S, {"queries": ["plain"]})
        diff = next(event for _, event in stream(cluster, f"{EVENTS}&after=acked") if event.get("removed"))
        assert sorted(diff["changes"]["plain"]["insert"]) == rows


@pytest.mark.bug(323)
def test_a_released_diff_is_sent_after_the_whole_history_has_been_replaced():
    files = FILES | {"network.toml": FILES["network.toml"] + "quotas.''.history = '64KiB'"}
    with Cluster(files, "--replicas", 1) as cluster:

        def overflow_history(start):
            cursor = cluster.ok("operator", "GET", "/v1/queries/plain/answer")["cursor"]
            rows = [["other", f"machine-{x * 0x9E3779B97F4A7C15 % 2**64}"] for x in range(start, start + 20_000)]
            cluster.write("s", insert={"vm": [*rows, ["late", str(start)]]})
            replay = f"/v1/watch?queries=plain&after={cursor}"
            eventually(lambda: first(stream(cluster, replay), "changes")[1].get("merged"), pause=0.5)
            return sorted(rows)

        def release(notice):
            assert (notice.get("code"), notice.get("rows")) == ("held", 20_000), notice
            cluster.ok("operator", "POST", f"{S}/release", {"cursor": notice["cursor"]})
            _, diff = first(reader, "changes")
            assert diff.get("cut") == notice["since_cut"], f"it is held again: {diff}"
            return sorted(diff["changes"]["plain"]["insert"])

        cluster.ok("operator", "POST", f"{S}/acks", {"cursor": leave_a_tenant_behind(cluster, hold_above=500)})
        earlier = overflow_history(0)
        reader = stream(cluster, f"{EVENTS}&replay=false&after=acked")
        _, notice = first(reader, "changes")
        later = overflow_history(20_000)
        assert release(notice) == earlier
        assert release(first(reader, "changes")[1]) == later

        cluster.write("s", delete={"port": [["late", MAX]]})
        assert sorted(first(reader, "changes")[1]["changes"]["plain"]["insert"]) == [["late", "0"], ["late", "20000"]]


@pytest.mark.bug(323)
def test_a_released_diff_is_sent_though_it_has_been_trimmed_and_a_query_has_failed_since():
    files = FILES | {"network.toml": FILES["network.toml"] + "quotas.''.history = '64KiB'"}
    with Cluster(files, "--replicas", 1) as cluster:
        cluster.ok("operator", "POST", f"{S}/acks", {"cursor": leave_a_tenant_behind(cluster, hold_above=500)})
        held = [["other", n] for n in range(2, 1002)]
        cluster.write("s", insert={"port": held})
        _, notice = first(stream(cluster, f"{EVENTS}&after=acked"), "changes")
        assert (notice.get("code"), notice.get("rows")) == ("held", len(held)), notice

        cluster.write("s", insert={"port": [["other", n * 0x9E3779B97F4A7C15 % 2**60] for n in range(1, 30_000)]})
        later = cluster.ok("operator", "GET", "/v1/queries/plain/answer")["cursor"]
        before = cluster.ok("operator", "GET", S)["acked"]
        replay = f"/v1/watch?queries=plain,waiting&partial=ok&after={before}"
        eventually(lambda: first(stream(cluster, replay), "changes")[1]["cut"] >= int(later.split("-")[0]), pause=0.5)
        position = cluster.write("s", insert={"port": [["other", MAX - 1]]})
        assert cluster.call("operator", "GET", f"/v1/queries/waiting/answer?partial=ok&at_least=s:{position}")[0] == 409

        cluster.ok("operator", "POST", f"{S}/release", {"cursor": notice["cursor"]})
        _, diff = first(stream(cluster, f"{EVENTS}&after=acked"), "changes")
        assert diff.get("cut") == notice["since_cut"], f"the released diff does not come: {diff}"
        assert sorted(diff["changes"]["waiting"]["insert"]) == [[tenant, 2 * (n + 1)] for tenant, n in held]
