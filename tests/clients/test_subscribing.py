"""A subscription's reader acknowledges only what it has applied, holds its lease, and keeps no row that has gone."""

import signal

import pytest
from harness import eventually, wait_for
from harness.drivers import Failed
from harness.faulty_proxy import PROBLEM, answer, cut_at, drop
from harness.steps import await_floor

T, S = "tenant:t", "/v1/subscriptions/s"


def inserted(*values, query="all"):
    return {query: {"insert": [[x] for x in values]}}


def insert(cluster, *values):
    cluster.write("s", insert={"e": [[x] for x in values]})


def await_ack(cluster, reader, event):
    reader.idle_until(lambda: cluster.ok(T, "GET", S)["unchanged_since"] == event["cursor"])


def await_hold(reader):
    reader.idle_until(lambda: reader.notes["waiting"])
    return reader.notes["waiting"][0]


@pytest.mark.bug(496)
@pytest.mark.parametrize("ending", ["leave", "close"])
def test_an_event_is_acknowledged_once_the_next_is_asked_for(cluster, start, ending):
    looker = start().subscribe(only_looks=True)
    snapshot = looker.next()
    assert (snapshot["event"], looker.next()["event"]) == ("snapshot", "progress")
    looker.do("leave")
    assert cluster.ok(T, "GET", S)["acked"] is None

    cluster.ok(T, "POST", f"{S}/acks", {"cursor": snapshot["cursor"]})
    for x in 1, 2, 3:
        insert(cluster, x)
    reader = start().subscribe()
    assert [reader.next_change()["changes"] for _ in range(3)] == [inserted(1), inserted(2), inserted(3)]
    reader.do("leave") if ending == "leave" else reader.close()
    assert start().subscribe().next_change()["changes"] == inserted(3)


def test_a_standby_takes_over_from_a_paused_reader_which_gets_no_further_event(cluster, start):
    first, standby = start(urls=cluster.urls()), start(urls=cluster.urls())
    first.subscribe(lease=3600).next()
    first.do("leave")
    lease = first.subscribe(lease=6).next()["lease"]
    for gateway in cluster.nodes("gateway"):
        cluster.signal(gateway["name"])
    insert(cluster, 2)
    diff = first.next_change()
    assert (diff["changes"], diff["lease"]) == (inserted(2), lease)
    await_ack(cluster, first, diff)
    first.next()

    standby.subscribe(lease=6).ask_for_next()
    assert not wait_for(lambda: not standby.replies.empty(), 7), "the first has lost its lease while it was busy"
    insert(cluster, 4)
    first.process.send_signal(signal.SIGSTOP)
    diff = standby.next_change()
    assert diff["changes"] == inserted(4) and diff["lease"] > lease
    first.process.send_signal(signal.SIGCONT)
    with pytest.raises(Failed, match="^lease_conflict"):
        first.next()


@pytest.mark.bug(414)
def test_a_standby_outlasts_a_proxys_429_and_goes_on_from_what_the_other_has_acknowledged(cluster, proxy, start):
    first = start(urls=cluster.urls()).subscribe(lease=60)
    snapshot = first.next()
    standby = start().subscribe(lease=60)
    standby.ask_for_next()
    eventually(lambda: len(proxy.seen("/events")) > 3)

    problem = {"type": "about:blank", "title": "Too Many Requests", "status": 429, "detail": "Rate limit exceeded"}
    faults = [answer(429), answer(503), answer(429, problem, PROBLEM), answer(429, problem, "application/json")]
    proxy.next["/events"] = [fault for fault in faults for _ in range(5)]
    assert wait_for(lambda: not proxy.next["/events"] or not standby.replies.empty()) and standby.replies.empty()
    await_ack(cluster, first, snapshot)
    first.next()
    first.do("leave")
    insert(cluster, 7)
    diff = standby.next_change()
    assert (diff["event"], diff["changes"]) == ("diff", inserted(7))


@pytest.mark.bug(552)
@pytest.mark.parametrize("flags", [("--retention", "8s")], ids=["8s"])
def test_after_a_long_absence_only_a_reader_with_its_own_cursor_gets_the_merged_diff(cluster, proxy, start):
    """The readers have applied an insert of 2 and a delete of 1, which were never acknowledged, and are now undone."""
    insert(cluster, 1)
    cursor = cluster.ok(T, "GET", "/v1/queries/all/answer")["cursor"]
    cluster.ok(T, "POST", f"{S}/acks", {"cursor": cursor})
    cluster.ok(T, "POST", "/v1/acks", {"cursor": cursor, "queries": ["all"]})
    insert(cluster, 2)
    cluster.write("s", delete={"e": [[1]]})
    cluster.write("s", insert={"e": [[1], [4]]}, delete={"e": [[2]]})
    await_floor(cluster)
    await_floor(cluster)

    merged = start().subscribe(after=cursor, only_looks=True).next()
    assert (merged["event"], merged["merged"], merged["changes"]) == ("diff", True, inserted(4))
    # A replay stays one until it has had its snapshot.
    proxy.next |= {"/events": [cut_at(b"[4]")], "/watch": [cut_at(b"[4]")]}
    readers = [start().subscribe(lease=20), start().watch("all", after="acked")]
    for reader in readers:
        first = reader.next()
        assert (first["event"], first["changes"]) == ("snapshot", inserted(1, 4))
    insert(cluster, 5)
    for reader in readers:
        diff = reader.next_change()
        assert (diff["event"], diff["changes"]) == ("diff", inserted(5))


@pytest.mark.bug(1082)
@pytest.mark.parametrize("flags", [("--retention", "10s")], ids=["10s"])
@pytest.mark.parametrize("lease", [None, 60])
def test_a_reader_with_its_own_cursor_outlasts_a_long_hold(cluster, start, lease):
    """The cursor was stored and never acknowledged. The reader reconnects after a hold beyond the retention."""
    cluster.ok(T, "PUT", S, {"queries": ["all"], "hold_above": 2})
    looker = start().subscribe(only_looks=True)
    cluster.ok(T, "POST", f"{S}/acks", {"cursor": looker.next()["cursor"]})
    acked = cluster.ok(T, "GET", S)["acked"]
    insert(cluster, 1)
    stored = looker.next_change()
    insert(cluster, 2, 3, 4)
    looker.do("leave")
    await_hold(looker.subscribe(after=stored["cursor"], only_looks=True))
    assert cluster.ok(T, "GET", S)["acked"] == acked

    reader = start(urls=cluster.urls()).subscribe(after=stored["cursor"], lease=lease)
    await_hold(reader)
    await_floor(cluster)
    await_floor(cluster)
    assert cluster.ok(T, "GET", S)["unchanged_since"] == stored["cursor"]
    reader.notes["waiting"].clear()
    for gateway in cluster.nodes("gateway"):
        cluster.signal(gateway["name"])
    cluster.ok(T, "POST", f"{S}/release", {"cursor": await_hold(reader)["cursor"]})
    diff = reader.next_change()
    assert (diff["event"], diff["changes"]) == ("diff", inserted(2, 3, 4))


def test_an_acknowledgement_that_is_lost_is_made_again(cluster, proxy, start):
    proxy.next["/acks"] = [drop, answer(503), answer(403)]
    reader = start().subscribe()
    await_ack(cluster, reader, reader.next())
    assert not proxy.next["/acks"]


@pytest.fixture
def manage(cluster, start, language):
    """Changes the subscription by the client. Go's only reads one."""
    if language != "go":
        manager = start()
        return lambda do, **members: manager.do(do, name="s", **members)
    requests = {"set": ("PUT", S), "held": ("GET", S), "remove": ("DELETE", S)}

    def by_http(do, **members):
        outcome = cluster.ok(T, *requests.get(do, ("POST", f"{S}/{do}")), members or None)
        return outcome["held"] if do == "held" else outcome

    return by_http


def test_a_reader_follows_changes_of_its_queries_and_waits_at_a_held_diff(cluster, start, manage):
    insert(cluster, 1)
    reader = start().subscribe()
    assert reader.next()["changes"] == inserted(1)
    with pytest.raises(Exception, match="no query `none`"):
        manage("set", queries=["odd", "none"], hold_above=None)
    manage("set", queries=["odd"], hold_above=2)
    change = reader.next_change()
    assert (change["added"], change["removed"], change["changes"]) == (["odd"], ["all"], inserted(1, query="odd"))

    insert(cluster, 3, 5, 7)
    held = await_hold(reader)
    assert (held["code"], held["rows"]) == ("held", 3) and wait_for(lambda: manage("held") == held["cursor"])
    await_ack(cluster, reader, change)
    manage("release", cursor=held["cursor"])
    assert reader.next_change()["changes"] == inserted(3, 5, 7, query="odd")

    replay = start().subscribe(after=change["cursor"], only_looks=True)
    assert replay.next_change()["changes"] == inserted(3, 5, 7, query="odd")
    manage("remove")
    with pytest.raises(Failed, match="no subscription"):
        replay.next_change()


def test_an_order_gives_a_held_reader_one_snapshot(cluster, start, manage):
    manage("set", queries=["all"], hold_above=2)
    reader = start().subscribe()
    await_ack(cluster, reader, reader.next())
    insert(cluster, 1, 2, 3)
    assert await_hold(reader)["code"] == "held"

    manage("resnapshot")
    insert(cluster, 4, 5, 6)
    snapshot = reader.next_change()
    assert (snapshot["event"], snapshot["changes"]) == ("snapshot", inserted(1, 2, 3))
    reader.notes["waiting"].clear()
    assert await_hold(reader)["code"] == "held"
    reader.idle_until(lambda: not cluster.ok(T, "GET", S)["resnapshot"])
