"""With `hold_above`, a sink takes a snapshot only at first, or when the operator has ordered that one."""

import re
import signal

import pytest
from harness import eventually, wait_for
from harness.sinks import ALARMS, LOW, Receiver, await_rows, error_of, start_sink, state, stop, subscribe

COUNT = "SELECT count(*) FROM alarms"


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
def test_a_restarted_sink_passes_a_held_diff_only_with_resnapshot(cluster, postgres, statement, flags):
    sink = start_sink(cluster, postgres)
    await_rows(sink, postgres, [(100,)], COUNT)
    hold(cluster)
    stop(sink)
    postgres.sql(statement)

    assert "--resnapshot" in error_of(start_sink(cluster, postgres, *flags))
    assert postgres.sql(COUNT) == [(100,)]
    await_rows(start_sink(cluster, postgres, *flags, "--resnapshot"), postgres, [(0,)], COUNT)


@pytest.mark.bug(308)
def test_a_receiver_that_has_lost_its_cursor_gets_a_snapshot_only_with_resnapshot(cluster):
    receiver = Receiver()
    sink = start_sink(cluster, receiver)
    eventually(lambda: state(cluster)["acked"])
    stop(sink)
    receiver.cursor = None
    cluster.write("s", alone=True, insert={"e": [["a", 1]]})
    cluster.write("s", clear=["e"])

    assert "--resnapshot" in error_of(start_sink(cluster, receiver)) and len(receiver.events) == 1
    start_sink(cluster, receiver, "--resnapshot")
    assert wait_for(lambda: [event["event"] for event in receiver.events] == ["snapshot", "snapshot"])


@pytest.mark.bug(360)
@pytest.mark.parametrize("is_seen", [True, False], ids=["held before", "written during the takeover"])
def test_a_standbys_resnapshot_passes_no_later_diff(cluster, postgres, is_seen):
    first = start_sink(cluster, postgres, "--resnapshot")
    await_rows(first, postgres, [(100,)], COUNT)
    standby = start_sink(cluster, postgres, "--resnapshot")
    eventually(lambda: "standing by" in standby.said())
    acked = state(cluster)["acked"]
    eventually(lambda: state(cluster)["acked"] != acked)
    if is_seen:
        hold(cluster)
        stop(first)
    else:
        first.signal(signal.SIGKILL)
        cluster.write("s", clear=["e"])

    eventually(lambda: "waiting: " in standby.said() or postgres.sql(COUNT) == [(0,)])
    assert postgres.sql(COUNT) == [(100,)] and not standby.has_ended()


def test_a_standbys_resnapshot_passes_the_diff_that_was_held_when_it_began(cluster, postgres):
    first = start_sink(cluster, postgres)
    hold(cluster)
    standby = start_sink(cluster, postgres, "--resnapshot")
    eventually(lambda: "standing by" in standby.said())
    stop(first)
    await_rows(standby, postgres, [(0,)], COUNT)


@pytest.mark.bug(364)
def test_a_running_sink_notices_that_its_tables_and_its_cursor_were_emptied(cluster, postgres):
    sink = start_sink(cluster, postgres)
    await_rows(sink, postgres, [(100,)], COUNT)
    postgres.sql("TRUNCATE cutwater_sinks, alarms")
    assert "--resnapshot" in error_of(sink) and postgres.sql("TABLE cutwater_sinks") == []


@pytest.mark.bug(308)
@pytest.mark.parametrize("is_seen", [True, False], ids=["held before", "written while it is down"])
def test_a_command_that_is_restarted_with_resnapshot_passes_no_held_diff(cluster, postgres, is_seen):
    sink = start_sink(cluster, postgres, "--resnapshot")
    await_rows(sink, postgres, [(100,)], COUNT)
    if is_seen:
        hold(cluster)
    stop(sink)
    cluster.write("s", clear=["e"])

    sink = start_sink(cluster, postgres, "--resnapshot")
    eventually(lambda: "waiting: " in sink.said() or postgres.sql(COUNT) == [(0,)])
    assert postgres.sql(COUNT) == [(100,)], "the restart has passed the held diff"


@pytest.mark.bug(308)
def test_a_webhooks_command_that_is_restarted_with_resnapshot_passes_no_later_diff(cluster):
    receiver = Receiver()
    sink = start_sink(cluster, receiver)
    hold(cluster)
    stop(sink)
    sink = start_sink(cluster, receiver, "--resnapshot")
    eventually(lambda: len(receiver.events) == 2 and not state(cluster)["held"])
    cluster.write("s", insert={"e": [["vm", n] for n in range(100)]})
    eventually(lambda: state(cluster)["held"])
    stop(sink)

    sink = start_sink(cluster, receiver, "--resnapshot")
    eventually(lambda: "waiting: " in sink.said() or len(receiver.events) > 2)
    assert len(receiver.events) == 2, "the restart has passed the held diff"


@pytest.mark.bug(308)
def test_an_order_counts_once_though_its_sink_is_killed_and_the_warning_names_the_next(cluster, postgres):
    sink = start_sink(cluster, postgres, "--resnapshot=first", "--lease", "3s")
    await_rows(sink, postgres, [(100,)], COUNT)
    sink.signal(signal.SIGKILL)
    cluster.write("s", clear=["e"])

    sink = start_sink(cluster, postgres, "--resnapshot=first")
    eventually(lambda: "waiting: " in sink.said() or postgres.sql(COUNT) == [(0,)])
    assert postgres.sql(COUNT) == [(100,)]
    stop(sink)
    await_rows(start_sink(cluster, postgres, re.search(r"--resnapshot=\w+", sink.said())[0]), postgres, [(0,)], COUNT)


def test_the_same_order_counts_again_after_a_run_without_it(cluster, postgres):
    sink = start_sink(cluster, postgres, "--resnapshot")
    await_rows(sink, postgres, [(100,)], COUNT)
    hold(cluster)
    stop(sink)
    sink = start_sink(cluster, postgres)
    eventually(lambda: "waiting: " in sink.said())
    stop(sink)
    await_rows(start_sink(cluster, postgres, "--resnapshot"), postgres, [(0,)], COUNT)


@pytest.mark.slow
@pytest.mark.known_issue(308, match="has passed the held diff")
def test_a_restart_with_resnapshot_after_a_standbys_turn_passes_no_held_diff(cluster, postgres):
    sink = start_sink(cluster, postgres, "--resnapshot")
    await_rows(sink, postgres, [(100,)], COUNT)
    standby = start_sink(cluster, postgres)
    hold(cluster)
    stop(sink)
    eventually(lambda: "waiting: " in standby.said())
    stop(standby)
    sink = start_sink(cluster, postgres, "--resnapshot")
    eventually(lambda: "waiting: " in sink.said() or postgres.sql(COUNT) == [(0,)])
    assert postgres.sql(COUNT) == [(100,)], "the restart has passed the held diff"


def test_an_order_whose_snapshot_was_refused_can_be_repeated(cluster, postgres):
    sink = start_sink(cluster, postgres)
    hold(cluster)
    stop(sink)
    postgres.sql("CREATE TABLE other (wrong int)")
    flags = ["--resnapshot", "--table", "low=other"]
    assert "has no column" in error_of(start_sink(cluster, postgres, *flags))
    postgres.sql("DROP TABLE other")
    await_rows(start_sink(cluster, postgres, *flags), postgres, [(0,)], COUNT)
