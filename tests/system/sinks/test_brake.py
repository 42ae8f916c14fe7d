"""With `hold_above`, a sink takes a snapshot only at first, or when the operator has ordered that one."""

import signal

import pytest
from harness import eventually, wait_for
from harness.sinks import (
    ALARMS,
    LOW,
    Receiver,
    await_rows,
    error_of,
    order_snapshot,
    start_sink,
    state,
    stop,
    subscribe,
)

COUNT = "SELECT count(*) FROM alarms"
ADVICE = "cutwater subscription resnapshot s"


@pytest.fixture(autouse=True)
def brake(cluster):
    cluster.write("s", insert={"e": [[f"vm-{n}", 443] for n in range(100)]})
    subscribe(cluster, {"alarms": ALARMS, "low": LOW}, "--hold-above", 10)


def hold(cluster):
    eventually(lambda: state(cluster)["acked"])
    cluster.write("s", clear=["e"])
    eventually(lambda: state(cluster)["held"])


@pytest.mark.bug(308)
@pytest.mark.parametrize(
    "statement, flags",
    [("SELECT", ["--table", "low=renamed"]), ("DROP TABLE low", []), ("DELETE FROM cutwater_sinks", [])],
    ids=["renamed table", "missing table", "missing cursor"],
)
def test_a_restarted_sink_passes_a_held_diff_only_on_an_order(cluster, postgres, statement, flags):
    sink = start_sink(cluster, postgres)
    await_rows(sink, postgres, [(100,)], COUNT)
    hold(cluster)
    stop(sink)
    postgres.sql(statement)

    assert ADVICE in error_of(start_sink(cluster, postgres, *flags))
    assert postgres.sql(COUNT) == [(100,)]
    order_snapshot(cluster)
    await_rows(start_sink(cluster, postgres, *flags), postgres, [(0,)], COUNT)


@pytest.mark.bug(308)
def test_a_receiver_that_has_lost_its_cursor_gets_a_snapshot_only_on_an_order(cluster):
    receiver = Receiver()
    sink = start_sink(cluster, receiver)
    eventually(lambda: state(cluster)["acked"])
    stop(sink)
    receiver.cursor = None
    cluster.write("s", alone=True, insert={"e": [["a", 1]]})
    cluster.write("s", clear=["e"])

    assert ADVICE in error_of(start_sink(cluster, receiver)) and len(receiver.events) == 1
    order_snapshot(cluster)
    start_sink(cluster, receiver)
    assert wait_for(lambda: [event["event"] for event in receiver.events] == ["snapshot", "snapshot"])


def await_hold(sink, postgres, count):
    """Asserts that a sink comes to wait, with so many rows in its table."""
    wait_for(lambda: "waiting: " in sink.said() or postgres.sql(COUNT) == [(0,)] or sink.has_ended())
    assert postgres.sql(COUNT) == [(count,)] and "waiting: " in sink.said(), sink.said()


@pytest.mark.bug(360)
@pytest.mark.parametrize("is_seen", [True, False], ids=["held before", "written during the takeover"])
def test_a_standby_passes_no_diff_that_came_after_an_order(cluster, postgres, is_seen):
    order_snapshot(cluster)
    first = start_sink(cluster, postgres)
    await_rows(first, postgres, [(100,)], COUNT)
    standby = start_sink(cluster, postgres)
    eventually(lambda: "standing by" in standby.said())
    if is_seen:
        hold(cluster)
        stop(first)
    else:
        first.signal(signal.SIGKILL)
        cluster.write("s", clear=["e"])

    await_hold(standby, postgres, 100)


def test_an_order_takes_a_running_sink_past_the_diff_that_is_held(cluster, postgres):
    sink = start_sink(cluster, postgres)
    hold(cluster)
    order_snapshot(cluster)
    await_rows(sink, postgres, [(0,)], COUNT)
    assert wait_for(lambda: (now := state(cluster))["held"] is None and not now["resnapshot"])


@pytest.mark.bug(364)
def test_a_running_sink_notices_that_its_tables_and_its_cursor_were_emptied(cluster, postgres):
    sink = start_sink(cluster, postgres)
    await_rows(sink, postgres, [(100,)], COUNT)
    postgres.sql("TRUNCATE cutwater_sinks, alarms")
    assert ADVICE in error_of(sink) and postgres.sql("TABLE cutwater_sinks") == []


@pytest.mark.bug(308)
@pytest.mark.parametrize("statement", ["SELECT", "DELETE FROM cutwater_sinks"], ids=["sound", "missing cursor"])
@pytest.mark.parametrize("end", [signal.SIGTERM, signal.SIGKILL], ids=["stopped", "killed"])
def test_an_order_passes_no_diff_that_came_after_it_however_often_sinks_take_turns(cluster, postgres, statement, end):
    sink = start_sink(cluster, postgres)
    eventually(lambda: state(cluster)["acked"])
    stop(sink)
    postgres.sql(statement)
    cluster.write("s", delete={"e": [[f"vm-{n}", 443] for n in range(50)]})
    order_snapshot(cluster)
    cluster.write("s", clear=["e"])

    for _ in range(3):
        sink = start_sink(cluster, postgres, "--lease", "4s")
        await_hold(sink, postgres, 50)
        sink.signal(end)


@pytest.mark.bug(308)
def test_a_webhook_gets_one_snapshot_for_an_order(cluster):
    receiver = Receiver()
    sink = start_sink(cluster, receiver)
    hold(cluster)
    stop(sink)
    order_snapshot(cluster)
    cluster.write("s", insert={"e": [["vm", n] for n in range(100)]})

    for _ in range(2):
        sink = start_sink(cluster, receiver)
        eventually(lambda sink=sink: "waiting: " in sink.said() or len(receiver.events) > 2)
        stop(sink)
    assert [it["event"] for it in receiver.events] == ["snapshot"] * 2 and not receiver.events[1]["changes"]


def test_an_order_whose_snapshot_was_refused_still_stands(cluster, postgres):
    sink = start_sink(cluster, postgres)
    hold(cluster)
    stop(sink)
    postgres.sql("CREATE TABLE other (wrong int)")
    order_snapshot(cluster)
    assert "has no column" in error_of(start_sink(cluster, postgres, "--table", "low=other"))
    postgres.sql("DROP TABLE other")
    await_rows(start_sink(cluster, postgres, "--table", "low=other"), postgres, [(0,)], COUNT)
