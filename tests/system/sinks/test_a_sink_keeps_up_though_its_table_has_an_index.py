"""A Postgres sink applies a large diff in seconds, whatever indexes of the user's its table has."""

import time

import pytest
from harness import Cluster, Postgres, wait_for
from harness.sinks import ALARMS, FILES, select, start_sink, subscribe

UNRELATED = """CREATE TABLE other (a int);
    CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
    CREATE TRIGGER t BEFORE UPDATE ON other FOR EACH ROW EXECUTE FUNCTION f()"""


def carry(cluster, postgres, **transaction):
    began, position = time.monotonic(), cluster.write("s", **transaction)
    reached = f"SELECT 1 FROM cutwater_sinks WHERE (positions->>'s')::int >= {position}"
    assert wait_for(lambda: select(postgres, reached), 60, 0.3), f"the {[*transaction][0]}s are not applied after 60 s"
    print([*transaction][0], round(time.monotonic() - began, 1))


@pytest.mark.bug(403)
@pytest.mark.parametrize("case", ["trigger-inserts", "trigger-deletes", "control"])
def test_a_sink_keeps_up_though_its_table_has_an_index(case):
    with Cluster(FILES) as cluster, Postgres() as postgres:
        subscribe(cluster, {"alarms": ALARMS})
        postgres.sql("CREATE TABLE alarms (vm text, port bigint)")
        if case != "control":
            postgres.sql("CREATE INDEX ON alarms (port)")
        if case != "trigger-deletes":
            postgres.sql(UNRELATED)
        start_sink(cluster, postgres)
        carry(cluster, postgres, insert={"e": [[f"old-{n}", 1000 + n] for n in range(100)]})
        postgres.sql("ANALYZE")

        storm = {"e": [[f"vm-{n}", 22] for n in range(100_000)]}
        carry(cluster, postgres, insert=storm)
        if case != "trigger-inserts":
            carry(cluster, postgres, delete=storm)


def test_a_sink_keeps_up_though_postgres_takes_a_partial_index_for_empty(cluster):
    with Postgres("autovacuum=off") as postgres:
        postgres.sql("CREATE TABLE alarms (vm text, port bigint); CREATE INDEX ON alarms (port) WHERE port IS NOT NULL")
        start_sink(cluster, postgres)
        storm = {"e": [[f"vm-{n}", 22] for n in range(100_000)]}
        for _ in range(2):
            carry(cluster, postgres, insert=storm)
            carry(cluster, postgres, delete=storm)
            postgres.sql("VACUUM (ANALYZE, TRUNCATE false) alarms")
