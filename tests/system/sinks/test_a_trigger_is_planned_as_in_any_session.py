"""A trigger of a sink's table takes about as long as in any other session of the role."""

import pytest
from harness import Cluster, Postgres, wait_for
from harness.sinks import ALARMS, FILES, select, start_sink, subscribe

TABLES = """CREATE TABLE alarms (vm text, port bigint); CREATE TABLE todo (vm text, team int);
    CREATE TABLE owners AS SELECT 'vm-' || n AS vm, n % 7 AS team FROM generate_series(0, 49999) n; ANALYZE;
    CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS
        'BEGIN INSERT INTO public.todo SELECT vm, team FROM added JOIN public.owners USING (vm); RETURN NULL; END';
    CREATE TRIGGER t AFTER INSERT ON alarms REFERENCING NEW TABLE AS added FOR EACH STATEMENT EXECUTE FUNCTION f()"""


@pytest.mark.bug(413)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_trigger_is_planned_as_in_any_session(trigger):
    with Cluster(FILES) as cluster, Postgres() as postgres:
        subscribe(cluster, {"alarms": ALARMS})
        postgres.sql(TABLES)

        if trigger:
            start_sink(cluster, postgres)
            cluster.write("s", insert={"e": [[f"vm-{n}", 22] for n in range(50_000)]})
        else:
            postgres.sql("SET statement_timeout = '60s'; INSERT INTO alarms SELECT vm, 22 FROM owners")

        running = "SELECT left(query, 60) FROM pg_stat_activity WHERE state = 'active' AND pid <> pg_backend_pid()"
        is_done = wait_for(lambda: select(postgres, "SELECT count(*) FROM todo") == [(50_000,)], 60, 0.3)
        assert is_done, f"not done after 60 s; running: {postgres.sql(running)}"
