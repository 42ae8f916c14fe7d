"""A sink takes a snapshot by itself once its cluster has gone back to the earlier release by a backup.

Meanwhile the new release has run, on a restore of that backup or in place, and the target has one of its cursors.
"""

import os

import pytest
from harness import BINARY, Cluster, Postgres
from harness.sinks import ALARMS, FILES, await_rows, start_sink, stop, subscribe
from harness.steps import run


@pytest.mark.bug(1482)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_sink_follows_the_way_back_to_0_8_0(trigger):
    earlier = os.environ["EARLIER_BINARY"]
    with Cluster(FILES, binary=earlier) as cluster, Postgres() as postgres:
        subscribe(cluster, {"alarms": ALARMS})
        cluster.write("s", insert={"e": [["a", 1]]})
        run(cluster, "backup", backup := cluster.folder / "backup")
        cluster.stop()
        cluster.binary = BINARY
        cluster.restore(backup) if trigger else cluster.start()
        cluster.write("s", insert={"e": [["b", 2]]})
        await_rows(sink := start_sink(cluster, postgres), postgres, [("a", 1), ("b", 2)], "TABLE alarms ORDER BY 1")
        stop(sink)
        cluster.binary = earlier
        cluster.restore(backup)
        await_rows(start_sink(cluster, postgres), postgres, [("a", 1)])
