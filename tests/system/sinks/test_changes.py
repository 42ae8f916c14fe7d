"""The documented statement over the table of changes gives each query's answer."""

import signal

import pytest
from harness import eventually
from harness.command import start
from harness.sinks import ALARMS, LOW, await_rows, error_of, order_snapshot, start_sink, stop, subscribe

ROWS = [("vm-1", 22), ("vm-2", 443)]
ANSWERS = """SELECT query, "row"->>'vm' FROM changes GROUP BY query, "row" HAVING count(*) % 2 = 1"""


@pytest.mark.bug(311)
def test_after_a_query_has_replaced_another_in_place(cluster, postgres):
    cluster.write("s", insert={"e": ROWS})
    sink = start_sink(cluster, postgres, "--changes", "changes", "--table", "low=alarms")
    await_rows(sink, postgres, ROWS)
    version = postgres.sql("SELECT xmin FROM alarms WHERE port = 22")

    subscribe(cluster, {"low": LOW})

    await_rows(sink, postgres, ROWS[:1])
    assert postgres.sql(ANSWERS) == [("low", "vm-1")]
    assert postgres.sql("SELECT xmin FROM alarms") == version, "more than the difference was written"


@pytest.mark.bug(311)
def test_after_a_table_was_dropped(cluster, postgres):
    cluster.write("s", insert={"e": ROWS})
    sink = start_sink(cluster, postgres, "--changes", "changes")
    await_rows(sink, postgres, ROWS)
    stop(sink)
    postgres.sql("DROP TABLE alarms")
    cluster.write("s", delete={"e": ROWS[1:]})

    await_rows(start_sink(cluster, postgres, "--changes", "changes"), postgres, ROWS[:1])
    assert postgres.sql(ANSWERS) == [("alarms", "vm-1")]


@pytest.mark.bug(311)
def test_after_a_table_was_emptied(cluster, postgres):
    cluster.write("s", insert={"e": ROWS})
    sink = start_sink(cluster, postgres, "--changes", "changes")
    await_rows(sink, postgres, ROWS)
    stop(sink)
    postgres.sql("TRUNCATE cutwater_sinks, alarms")
    cluster.write("s", delete={"e": ROWS[1:]})

    await_rows(start_sink(cluster, postgres, "--changes", "changes"), postgres, ROWS[:1])
    assert postgres.sql(ANSWERS) == [("alarms", "vm-1")]


@pytest.mark.bug(311)
def test_deletes_come_first_when_two_queries_exchange_tables(cluster, postgres):
    cluster.write("s", insert={"e": ROWS})
    subscribe(cluster, {"alarms": ALARMS, "low": LOW})
    sink = start_sink(cluster, postgres, "--changes", "changes")
    await_rows(sink, postgres, ROWS[:1], "TABLE low")
    stop(sink)

    flags = "--changes", "changes", "--table", "alarms=low", "--table", "low=alarms"
    await_rows(start_sink(cluster, postgres, *flags), postgres, ROWS, "TABLE low")
    signs = [sign for _, sign in postgres.sql("SELECT id, change FROM changes")]
    assert signs == ["insert"] * 3 + ["gap", "gap_end"] * 2 + ["delete"] * 3 + ["insert"] * 3


def start_filled(cluster, postgres):
    cluster.write("s", insert={"e": ROWS})
    sink = start_sink(cluster, postgres, "--changes", "changes")
    await_rows(sink, postgres, ROWS)
    return sink


@pytest.mark.bug(311)
@pytest.mark.parametrize(
    "harm",
    [
        "DELETE FROM alarms WHERE port = 22",
        "INSERT INTO alarms TABLE alarms; INSERT INTO alarms VALUES ('stray', 1)",
        "DELETE FROM changes",
    ],
    ids=["partly emptied", "with more rows", "changes deleted"],
)
@pytest.mark.parametrize("is_removed", [False, True], ids=["snapshot", "query removed"])
def test_after_a_table_that_was_tampered_with_is_replaced(cluster, postgres, harm, is_removed):
    stop(start_filled(cluster, postgres))
    postgres.sql(harm)
    if is_removed:
        subscribe(cluster, {"low": LOW})
    cluster.write("s", delete={"e": ROWS[1:]})

    query = "low" if is_removed else "alarms"
    if not is_removed:
        order_snapshot(cluster)
    await_rows(start_sink(cluster, postgres, "--changes", "changes"), postgres, ROWS[:1], f"TABLE {query}")
    assert postgres.sql(ANSWERS) == [(query, "vm-1")]


@pytest.mark.bug(311)
def test_after_a_crash_has_emptied_it_while_it_was_unlogged(cluster, postgres):
    sink = start_filled(cluster, postgres)
    postgres.sql("ALTER TABLE changes SET UNLOGGED")
    postgres.stop(signal.SIGQUIT)
    postgres.start()
    assert "unlogged" in error_of(sink)
    postgres.sql("ALTER TABLE changes SET LOGGED")
    cluster.write("s", delete={"e": ROWS[1:]})

    await_rows(start_sink(cluster, postgres, "--changes", "changes"), postgres, ROWS[:1])
    assert postgres.sql(ANSWERS) == [("alarms", "vm-1")]


@pytest.mark.bug(405)
@pytest.mark.parametrize("harm", ["DROP TABLE changes", "TRUNCATE changes", "ALTER TABLE changes RENAME TO old"])
def test_after_it_was_taken_from_under_a_running_sink(cluster, postgres, harm):
    subscribe(cluster, {"alarms": ALARMS}, "--hold-above", 10)
    sink = start_filled(cluster, postgres)
    postgres.sql(harm)
    cluster.write("s", delete={"e": ROWS[1:]})

    await_rows(sink, postgres, ROWS[:1])
    assert postgres.sql(ANSWERS) == [("alarms", "vm-1")]


@pytest.mark.bug(405)
def test_after_a_sink_has_run_without_it_meanwhile(cluster, postgres):
    subscribe(cluster, {"alarms": ALARMS, "low": LOW})
    stop(start_filled(cluster, postgres))
    subscribe(cluster, {"alarms": ALARMS})
    cluster.write("s", clear=["e"], insert={"e": [["vm-3", 1]]})
    sink = start_sink(cluster, postgres)
    await_rows(sink, postgres, [("vm-3", 1)])
    stop(sink)

    await_rows(start_sink(cluster, postgres, "--changes", "changes"), postgres, [("alarms", "vm-3")], ANSWERS)


def test_a_restart_repeats_nothing_that_a_reader_has_deleted_from_it(cluster, postgres):
    stop(start_filled(cluster, postgres))
    postgres.sql("DELETE FROM changes")
    cluster.write("s", delete={"e": ROWS[1:]})

    await_rows(start_sink(cluster, postgres, "--changes", "changes"), postgres, ROWS[:1])
    assert postgres.sql("SELECT change FROM changes") == [("delete",)]


@pytest.mark.bug(405)
def test_after_an_upgrade_from_a_sink_that_left_it_incomplete(cluster, postgres):
    stop(start_filled(cluster, postgres))
    postgres.sql("""DELETE FROM changes WHERE id = 1;
        ALTER TABLE cutwater_sinks DROP IF EXISTS changes, DROP IF EXISTS changes_file""")

    sink = start_sink(cluster, postgres, "--changes", "changes")
    await_rows(sink, postgres, [("alarms", "vm-1"), ("alarms", "vm-2")], ANSWERS)


def test_a_second_subscription_leaves_the_changes_of_the_first_alone(cluster, postgres):
    start_filled(cluster, postgres)
    cluster.ok("operator", "PUT", "/v1/queries/low", LOW)
    eventually(lambda: cluster.cli("subscription", "set", "t", "low").returncode == 0)

    sink = start(cluster, "sink", "postgres", "t", "--database", postgres.url, "--changes", "changes")
    await_rows(sink, postgres, ROWS[:1], "TABLE low")
    assert postgres.sql("SELECT change FROM changes") == [("insert",)] * 3
