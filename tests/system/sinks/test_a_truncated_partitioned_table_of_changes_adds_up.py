"""The table of changes adds up after a TRUNCATE, also if it is partitioned."""

import pytest
from harness import Cluster, Postgres
from harness.sinks import ALARMS, FILES, await_rows, start_sink, subscribe

TABLE = """CREATE TABLE changes (id bigint GENERATED ALWAYS AS IDENTITY, cut bigint, time timestamptz, query text,
    change text, "row" jsonb)"""
PARTS = " PARTITION BY RANGE (time); CREATE TABLE changes_rest PARTITION OF changes DEFAULT"
DOCUMENTED = """SELECT "row"->>'vm' FROM changes WHERE query = 'alarms' GROUP BY "row" HAVING count(*) % 2 = 1"""


@pytest.mark.bug(405)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_truncated_partitioned_table_of_changes_adds_up(trigger):
    with Cluster(FILES) as cluster, Postgres() as postgres:
        subscribe(cluster, {"alarms": ALARMS})
        postgres.sql(TABLE + PARTS * trigger)
        cluster.write("s", insert={"e": [["a", 1], ["b", 2]]})
        sink = start_sink(cluster, postgres, "--changes", "changes")
        await_rows(sink, postgres, [("a", 1), ("b", 2)])
        postgres.sql("TRUNCATE changes")
        cluster.write("s", delete={"e": [["a", 1]]})
        await_rows(sink, postgres, [("b", 2)])
        assert postgres.sql(DOCUMENTED) == [("b",)]
