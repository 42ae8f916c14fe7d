"""A diff that comes while its table is rewritten does not make the later ones read that whole table."""

import threading

import pytest
from harness import Cluster, Postgres, eventually
from harness.sinks import ALARMS, FILES, select, start_sink, stop, subscribe

UNRELATED = """CREATE TABLE other (a int); CREATE TABLE alarms (vm text, port bigint);
    CREATE INDEX by_port ON alarms (port);
    CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
    CREATE TRIGGER t BEFORE UPDATE ON other FOR EACH ROW EXECUTE FUNCTION f()"""
AWAIT_WAITER = """; DO 'BEGIN WHILE NOT EXISTS (SELECT FROM pg_locks WHERE NOT granted)
    LOOP PERFORM pg_sleep(0.2); END LOOP; END'"""


@pytest.mark.bug(365)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_vacuum_full_does_not_make_each_diff_read_the_table(trigger):
    with Cluster(FILES) as cluster, Postgres("autovacuum=off") as postgres:

        def carry(rows):
            position = cluster.write("s", insert={"e": rows})
            eventually(
                lambda: select(postgres, f"SELECT 1 FROM cutwater_sinks WHERE (positions->>'s')::int >= {position}")
            )

        subscribe(cluster, {"alarms": ALARMS})
        postgres.sql(UNRELATED)
        sink = start_sink(cluster, postgres)
        carry([["vm", n] for n in range(5000)])
        rewrite = threading.Thread(target=postgres.sql, args=["CLUSTER alarms USING by_port" + AWAIT_WAITER * trigger])
        rewrite.start()
        if trigger:
            eventually(lambda: postgres.sql("SELECT 1 FROM pg_stat_activity WHERE wait_event = 'PgSleep'"))
        else:
            rewrite.join()
        for n in range(11):
            carry([["new", n]])
        stop(sink)
        eventually(
            lambda: (
                postgres.sql("SELECT count(*) FROM pg_stat_activity WHERE backend_type = 'client backend'") == [(1,)]
            )
        )
        [(read,)] = postgres.sql("SELECT seq_tup_read FROM pg_stat_user_tables WHERE relname = 'alarms'")
        assert read < 30_000, f"{read} rows were scanned: {sink.said()!r}"
