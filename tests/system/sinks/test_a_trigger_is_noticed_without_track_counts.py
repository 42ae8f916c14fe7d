"""A trigger cannot change another answer's table unnoticed, even if Postgres counts no writes."""

import pytest
from harness import Cluster, Postgres, wait_for
from harness.sinks import ALARMS, FILES, LOW, await_rows, error_of, start_sink, subscribe

TRIGGER = """CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN DELETE FROM public.low; RETURN NULL; END';
    CREATE TRIGGER t AFTER INSERT ON alarms FOR EACH ROW EXECUTE FUNCTION f()"""


@pytest.mark.bug(365)
@pytest.mark.parametrize("counts", ["off", "on"], ids=["trigger", "control"])
def test_a_trigger_is_noticed_without_track_counts(counts):
    with Cluster(FILES) as cluster, Postgres(f"track_counts={counts}") as postgres:
        subscribe(cluster, {"alarms": ALARMS, "low": LOW})
        cluster.write("s", insert={"e": [["old", 1]]})
        sink = start_sink(cluster, postgres)
        await_rows(sink, postgres, [("old", 1)])
        postgres.sql(TRIGGER)
        cluster.write("s", insert={"e": [["new", 443]]})
        wait_for(lambda: sink.has_ended() or len(postgres.sql("TABLE alarms")) == 2)
        assert postgres.sql("TABLE low") == [("old", 1)]
        assert "a trigger keeps" in error_of(sink)
