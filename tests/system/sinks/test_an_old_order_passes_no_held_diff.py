"""Beyond the retention an order's own cut is gone, and a later snapshot would pass what has been written since."""

import pytest
from harness import Cluster, eventually
from harness.sinks import ALARMS, FILES, await_rows, error_of, order_snapshot, start_sink, state, stop, subscribe
from harness.steps import await_floor


@pytest.mark.bug(308)
def test_an_order_lapses_with_the_retention(postgres):
    with Cluster(FILES, "--retention", "8s") as cluster:
        subscribe(cluster, {"alarms": ALARMS}, "--hold-above", 1)
        sink = start_sink(cluster, postgres)
        eventually(lambda: state(cluster)["acked"])
        stop(sink)
        postgres.sql("DELETE FROM cutwater_sinks")
        order_snapshot(cluster)
        cluster.write("s", insert={"e": [["a", 1], ["b", 2]]})
        await_floor(cluster)
        await_floor(cluster)

        assert "older than the retention" in error_of(start_sink(cluster, postgres))
        assert postgres.sql("TABLE alarms") == []
        order_snapshot(cluster)
        await_rows(start_sink(cluster, postgres), postgres, [("a", 1), ("b", 2)])
