"""A sink starts on a table of changes that is partitioned by time, and has partitions for every diff to come."""

import time

import pytest
from harness import Cluster, Postgres
from harness.sinks import ALARMS, FILES, await_rows, start_sink, stop, subscribe

SETUP = """CREATE TABLE changes (id bigserial, cut bigint, time timestamptz, query text, change text, "row" jsonb)
PARTITION BY RANGE (time); CREATE TABLE part PARTITION OF changes FOR VALUES FROM (now()) TO (MAXVALUE)"""


@pytest.mark.bug(512)
def test_a_new_table_of_changes_may_have_partitions_from_now_on():
    with Cluster(FILES) as cluster, Postgres() as postgres:
        subscribe(cluster, {"alarms": ALARMS})
        cluster.write("s", insert={"e": [["a", 22]]})
        sink = start_sink(cluster, postgres)
        await_rows(sink, postgres, [("a", 22)])
        stop(sink)
        time.sleep(1)
        postgres.sql(SETUP)
        time.sleep(1)
        cluster.write("s", insert={"e": [["b", 22]]})
        await_rows(start_sink(cluster, postgres, "--changes", "changes"), postgres, [("a", 22), ("b", 22)])
