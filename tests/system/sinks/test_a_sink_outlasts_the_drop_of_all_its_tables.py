"""A running Postgres sink takes a snapshot when its tables are dropped, also if its own are among them."""

import pytest
from harness import Cluster, Postgres, wait_for
from harness.sinks import ALARMS, FILES, await_rows, select, start_sink, subscribe


@pytest.mark.bug(410)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_sink_outlasts_the_drop_of_all_its_tables(trigger):
    with Cluster(FILES) as cluster, Postgres() as postgres:
        subscribe(cluster, {"alarms": ALARMS})
        sink = start_sink(cluster, postgres)
        await_rows(sink, postgres, [])

        postgres.sql("DROP TABLE alarms" + ", cutwater_sinks, cutwater_sink_tables" * trigger)
        cluster.write("s", insert={"e": [["vm-1", 22]]})

        wait_for(lambda: select(postgres, "TABLE alarms") or sink.has_ended())
        assert select(postgres, "TABLE alarms") == [("vm-1", 22)], sink.said().splitlines()[-1]
