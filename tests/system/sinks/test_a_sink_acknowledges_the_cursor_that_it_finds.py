"""A sink acknowledges the cursor that a killed one has left in its target, so that it outlasts a long hold."""

import signal

import pytest
from harness import Cluster, eventually, wait_for
from harness.sinks import ALARMS, FILES, await_rows, start_sink, state, stop, subscribe
from harness.steps import await_floor


@pytest.mark.bug(423)
def test_a_sink_acknowledges_the_cursor_that_it_finds(postgres):
    with Cluster(FILES, "--retention", "20s") as cluster:
        subscribe(cluster, {"alarms": ALARMS}, "--hold-above", 5)
        sink = start_sink(cluster, postgres, "--lease", "4s")
        await_rows(sink, postgres, [])
        eventually(lambda: state(cluster)["acked"])
        # A commit now waits for a standby that there is not, and takes effect once that is called off.
        postgres.sql("ALTER SYSTEM SET synchronous_commit = local")
        postgres.sql("ALTER SYSTEM SET synchronous_standby_names = 'absent'")
        postgres.sql("""SET synchronous_commit = local; SELECT pg_reload_conf();
            CREATE FUNCTION wait() RETURNS trigger LANGUAGE plpgsql AS
                'BEGIN SET LOCAL synchronous_commit = on; RETURN NULL; END';
            CREATE TRIGGER wait AFTER INSERT ON alarms EXECUTE FUNCTION wait()""")
        sink.signal(signal.SIGSTOP)
        cluster.write("s", alone=True, insert={"e": [["a", 1]]})
        cluster.write("s", insert={"e": [["b", n] for n in range(10)]})
        sink.signal(signal.SIGCONT)
        committed = "SELECT 1 FROM pg_stat_activity WHERE wait_event = 'SyncRep' UNION SELECT 1 FROM alarms"
        eventually(lambda: postgres.sql(committed))
        sink.signal(signal.SIGKILL)
        postgres.sql("ALTER SYSTEM RESET ALL")
        postgres.sql("SELECT pg_reload_conf()")

        sink = start_sink(cluster, postgres)
        eventually(lambda: "waiting: " in sink.said())
        await_floor(cluster)
        await_floor(cluster)
        stop(sink)
        sink = start_sink(cluster, postgres)
        wait_for(lambda: "waiting: " in sink.said() or sink.has_ended())
        assert not sink.has_ended(), sink.said()
        subscribe(cluster, {"alarms": ALARMS}, "--hold-above", 50)
        await_rows(sink, postgres, [(11,)], "SELECT count(*) FROM alarms")
