"""A reader that resumes from `acked` may have applied later events. It ends with the right rows all the same."""

import json
from contextlib import closing
from itertools import islice

import pytest
from harness import Cluster, events, eventually, wait_for
from harness.command import start
from harness.steps import await_floor, is_served
from harness.subscription_command import FILES, SubscriptionCommand, nth, printed

ALL = ".decl a(x: number) .output a a(x) :- e(x)."
T, S = "tenant:t", "/v1/subscriptions/s"
# The address of the events, that of the acknowledgements, and what else those need.
READERS = {
    "subscription": (f"{S}/events?", f"{S}/acks", {}),
    "watch": ("/v1/watch?queries=all&", "/v1/acks", {"queries": ["all"]}),
}


def rows_after(applied):
    """What a reader has that keeps no cursor, by query."""
    rows = {}
    for event in applied:
        if event["event"] == "snapshot":
            rows.clear()
        for query in event.get("removed", ()):
            rows.pop(query, None)
        for query, change in event["changes"].items():
            kept = rows.get(query, set()) - set(map(tuple, change["delete"]))
            rows[query] = kept | set(map(tuple, change["insert"]))
    return {query: sorted(row[-1] for row in some) for query, some in rows.items() if some}


def changes_of(reader):
    return [event for event in printed(reader) if "changes" in event]


def stream(cluster, target, subject=T):
    with closing(cluster.open(subject, "GET", target)) as response:
        assert response.status == 200, response.read()
        for kind, cursor, event in events(response):
            if cursor:
                yield event | {"event": kind, "cursor": cursor}


def until(some, is_last):
    taken = [next(some)]
    while not is_last(taken[-1]):
        taken.append(next(some))
    return taken


def has(position):
    return lambda event: event["positions"]["s"] >= position


def outlast_retention(cluster):
    await_floor(cluster)
    await_floor(cluster)


@pytest.fixture
def cluster():
    with Cluster(FILES, "--retention", "8s") as cluster:
        cluster.register("t", "all", ALL)
        cluster.ok(T, "PUT", S, {"queries": ["all"]})
        yield cluster


def get_ahead(cluster, target=f"{S}/events?", acks=f"{S}/acks", **more):
    """Acknowledges [1], and applies two more diffs. Those are then undone, and 4 comes."""
    reading = stream(cluster, target + "progress_ms=100")
    applied = until(reading, has(cluster.write("s", insert={"e": [[1]]})))
    cluster.ok(T, "POST", acks, {"cursor": applied[-1]["cursor"], **more})
    applied += until(reading, has(cluster.write("s", insert={"e": [[2]]})))
    applied += until(reading, has(cluster.write("s", delete={"e": [[1]]})))
    reading.close()
    cluster.write("s", insert={"e": [[1], [4]]}, delete={"e": [[2]]})
    return applied


@pytest.mark.bug(552)
def test_a_client_has_the_right_rows_after_a_long_absence_and_then_gets_each_diff(cluster):
    applied = get_ahead(cluster)
    outlast_retention(cluster)
    client = SubscriptionCommand(cluster)

    reader = client.read("--lease", "20s")
    assert rows_after([*applied, nth(reader, 0)]) == {"all": [1, 4]}
    client.insert(5)
    assert (nth(reader, 1)["event"], rows_after([nth(reader, 1)])) == ("diff", {"all": [5]})


@pytest.mark.bug(552)
@pytest.mark.parametrize("kind", READERS)
def test_a_reader_need_not_ask_for_a_replay(cluster, kind):
    target, acks, more = READERS[kind]
    applied = get_ahead(cluster, target, acks, **more)
    outlast_retention(cluster)

    merged = next(stream(cluster, f"{target}after=acked"))
    assert (merged["event"], merged["changes"]) == ("diff", {"all": {"delete": [], "insert": [[4]]}})

    cluster.ok(T, "POST", acks, {"cursor": merged["cursor"], **more})
    for after, count in ("acked", 2), (merged["cursor"], 1):
        again = list(islice(stream(cluster, f"{target}after={after}"), count))
        assert rows_after([*applied, merged, *again]) == {"all": [1, 4]}

    exact = stream(cluster, f"{target}after=acked&replay=false")
    assert [event["event"] for event in islice(exact, 2)] == ["diff", "progress"]


@pytest.mark.bug(552)
@pytest.mark.parametrize("kind", READERS)
def test_a_replay_goes_on_from_the_id_at_which_it_broke_off(kind):
    """The reader has had 2 and 3, and the replay ends after 2. While it is away, 3 goes."""
    target, acks, more = READERS[kind]
    with Cluster(FILES, "--retention", "12s") as cluster:
        cluster.register("t", "all", ALL)
        cluster.ok(T, "PUT", S, {"queries": ["all"]})
        applied = [next(reading := stream(cluster, target))]
        cluster.ok(T, "POST", acks, {"cursor": applied[-1]["cursor"], **more})
        for row in 2, 3:
            applied += until(reading, has(cluster.write("s", insert={"e": [[row]]})))
        reading.close()
        applied += until(stream(cluster, f"{target}after=acked"), lambda event: event["changes"])
        cluster.ok(T, "POST", acks, {"cursor": applied[-1]["cursor"], **more})
        cluster.write("s", delete={"e": [[3]]})
        await_floor(cluster)

        reading = stream(cluster, f"{target}after={applied[-1]['cursor']}")
        applied += until(reading, has(cluster.write("s", insert={"e": [[4]]})))
        assert rows_after(applied) == {"all": [2, 4]}


@pytest.mark.bug(552)
def test_the_command_watch_does_too(cluster):
    applied = get_ahead(cluster, "/v1/watch?queries=all&", "/v1/acks", queries=["all"])
    outlast_retention(cluster)

    watch = start(cluster, "watch", "all", "--tenant", "t", "--after", "acked", "--json")
    assert rows_after([*applied, nth(watch, 0)]) == {"all": [1, 4]}


@pytest.mark.bug(552)
def test_a_replay_drops_a_query_that_has_come_and_gone(cluster):
    cluster.register("t", "other", ALL)
    reading = stream(cluster, f"{S}/events")
    applied = until(reading, has(cluster.write("s", insert={"e": [[1]]})))
    cluster.ok(T, "POST", f"{S}/acks", {"cursor": applied[-1]["cursor"]})
    cluster.ok(T, "PUT", S, {"queries": ["all", "other"]})
    applied += until(reading, lambda event: event.get("added"))
    reading.close()
    cluster.ok(T, "PUT", S, {"queries": ["all"]})
    outlast_retention(cluster)

    last = cluster.write("s", insert={"e": [[2]]})
    applied += until(stream(cluster, f"{S}/events?after=acked&replay=true"), has(last))
    assert rows_after(applied) == {"all": [1, 2]}


@pytest.mark.bug(552)
def test_a_merged_diff_is_held_before_a_snapshot_takes_its_place_and_that_passes_no_later_one(cluster):
    applied = get_ahead(cluster)
    cluster.ok(T, "PUT", S, {"queries": ["all"], "hold_above": 3})
    cluster.write("s", insert={"e": [[n] for n in range(10, 15)]})
    outlast_retention(cluster)

    reader = SubscriptionCommand(cluster).read("--ack")
    assert nth(reader, 0).get("code") == "held"
    cluster.write("s", clear=["e"])
    cluster.ok(T, "POST", f"{S}/release", {"cursor": nth(reader, 0)["cursor"]})

    assert wait_for(lambda: changes_of(reader) and printed(reader)[-1].get("code") == "held"), reader.said()
    assert rows_after(applied + changes_of(reader)) == {"all": [1, 4, *range(10, 15)]}


PORT = ".decl e(t: symbol, n: number)\n"
FAILING = {
    "network.toml": """sources.s.schema = "s.dl"
        programs.next = { rules = "next.dl", inputs.e = "s.e" }
        views.next = { from = "next.next", tenant_column = "t" }""",
    "s.dl": PORT,
    "next.dl": PORT + ".input e .decl next(t: symbol, n: number) .output next next(t, n + 1) :- e(t, n).",
}


@pytest.mark.bug(552)
@pytest.mark.parametrize("partial", ["", "&partial=ok"], ids=["whole", "partial"])
def test_a_merged_diff_that_comes_later_in_a_replay_gives_way_too(partial):
    """The first reader goes on while a tenant waits. Unless the second does, it gets one diff for all that time."""
    overflow = {"e": [["big", 2**63 - 1]]}
    with Cluster(FAILING) as cluster:
        cluster.ok("operator", "PUT", "/v1/queries/q", ".decl a(t: symbol, n: number) .output a a(t, n) :- next(t, n).")
        cluster.ok("operator", "PUT", S, {"queries": ["q"]})
        reading = stream(cluster, f"{S}/events?partial=ok&progress_ms=100", "operator")
        applied = until(reading, has(cluster.write("s", insert={"e": [["big", 0]]})))
        cluster.ok("operator", "POST", f"{S}/acks", {"cursor": applied[-1]["cursor"]})
        applied += until(reading, has(cluster.write("s", insert={"e": [["small", 10]]})))
        applied += until(reading, has(cluster.write("s", insert=overflow)))
        applied += until(reading, has(cluster.write("s", insert={"e": [["small", 20]]})))
        assert list(applied[-1]["behind"]) == ["big"]
        reading.close()
        cluster.write("s", delete={"e": [["small", 20]]})

        # As a browser does that has lost its connection after the first event.
        target = f"{S}/events?replay=true&progress_ms=100{partial}&after="
        applied.append(next(stream(cluster, target + "acked", "operator")))
        assert applied[-1]["event"] != "snapshot"
        reading = stream(cluster, target + applied[-1]["cursor"], "operator")
        last = cluster.write("s", delete=overflow, insert={"e": [["big", 1]]})
        applied += until(reading, lambda event: has(last)(event) and not event.get("behind"))

        assert rows_after(applied) == {"q": [1, 2, 11]}


@pytest.mark.bug(736)
def test_the_snapshot_after_a_provisional_id_is_of_its_cut_though_the_queries_have_changed():
    overflow = {"e": [["t", 2**63 - 1]]}
    with Cluster(FAILING) as cluster:
        for name in "q", "later":
            cluster.register("t", name, ".decl a(n: number) .output a a(n) :- next(_, n).")
        cluster.ok(T, "PUT", S, {"queries": ["q"]})
        cluster.ok(T, "POST", f"{S}/acks", {"cursor": next(stream(cluster, f"{S}/events"))["cursor"]})
        cluster.write("s", insert=overflow)
        assert is_served(cluster, cluster.write("s", delete=overflow, insert={"e": [["t", 1]]}))
        merged = until(stream(cluster, f"{S}/events?after=acked"), lambda event: event.get("merged"))[-1]
        cluster.ok(T, "PUT", S, {"queries": ["q", "later"]})

        snapshot = next(reading := stream(cluster, f"{S}/events?after={merged['cursor']}"))
        assert (snapshot["event"], snapshot["cut"], snapshot["queries"]) == ("snapshot", merged["cut"], ["q"])
        assert rows_after([snapshot, *until(reading, lambda event: event.get("added"))]) == {"q": [2], "later": [2]}


def test_an_order_gives_a_held_reader_one_snapshot(cluster):
    client = SubscriptionCommand(cluster)
    client.ok("set", "s", "all", "--hold-above", "2")
    reader = client.read("--ack")
    client.await_ack(nth(reader, 0))
    client.insert(1, 2, 3)
    assert nth(reader, 1)["code"] == "held"

    client.ok("resnapshot", "s")
    client.insert(4, 5, 6)

    eventually(lambda: len(changes_of(reader)) > 1 and printed(reader)[-1].get("code") == "held")
    assert [it["event"] for it in changes_of(reader)] == ["snapshot"] * 2
    assert rows_after(changes_of(reader)) == {"all": [1, 2, 3]}
    assert wait_for(lambda: not cluster.ok(T, "GET", S)["resnapshot"])


def test_a_token_for_one_subscription_orders_no_snapshot(cluster):
    token = cluster.cli("token", T, "--subscription", "s").stdout.strip()
    refused = SubscriptionCommand(cluster).run("resnapshot", "s", "--token", token)
    assert refused.returncode == 1 and "subscription" in refused.stderr
    assert not json.loads(SubscriptionCommand(cluster).ok("show", "s"))["resnapshot"]
    assert cluster.call(T, "GET", f"{S}/events?after=resnapshot")[0] == 410
