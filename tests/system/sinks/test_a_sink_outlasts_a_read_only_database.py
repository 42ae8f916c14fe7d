"""A hosted database turns read-only during a switchover, and when its disk is nearly full."""

import pytest
from harness import eventually
from harness.sinks import await_rows, start_sink

FULL = """CREATE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE disk_full; END';
    CREATE TRIGGER refuse BEFORE INSERT ON alarms EXECUTE FUNCTION refuse()"""
READ_ONLY = "ALTER SYSTEM SET default_transaction_read_only = "
CASES = {"read-only": (READ_ONLY + "on", READ_ONLY + "off"), "disk_full": (FULL, "DROP TRIGGER refuse ON alarms")}


@pytest.mark.bug(562)
@pytest.mark.parametrize("case", CASES)
def test_a_sink_waits_until_the_database_takes_writes_again(cluster, postgres, case):
    sink = start_sink(cluster, postgres)
    cluster.write("s", insert={"e": [["vm-1", 22]]})
    await_rows(sink, postgres, [("vm-1", 22)])
    harm, remedy = CASES[case]

    postgres.sql(harm)
    postgres.sql("SELECT pg_reload_conf()")
    cluster.write("s", insert={"e": [["vm-2", 22]]})
    eventually(lambda: case in sink.said())
    postgres.sql(remedy)
    postgres.sql("SELECT pg_reload_conf()")

    await_rows(sink, postgres, [("vm-1", 22), ("vm-2", 22)])
