"""The table of changes does not give a query's old rows for a time at which its sink ran without `--changes`.

A sink records the row `old` of `alarms`. It then runs without `--changes`: `old` goes, a hole opens, and with the
trigger `alarms` leaves the subscription. The sink gets `--changes` again. The manual's statement asks what was
exposed while the hole was open.
"""

import re

import pytest
from harness import Cluster, Postgres
from harness.cluster import ROOT
from harness.sinks import ALARMS, FILES, LOW, await_rows, start_sink, stop, subscribe

DOCUMENTED = re.search(r"```sql\n(.*?);\n```", (ROOT / "docs/sinks.md").read_text(), re.DOTALL)[1]
CHANGES = "--changes", "changes"


@pytest.mark.bug(1030)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_gap_is_recorded_for_a_query_that_left_unrecorded(trigger):
    def write(**changes):
        """Gives the time of a cut that has the write, once the sink is past that."""
        position = cluster.write("s", **{verb: {"e": rows} for verb, rows in changes.items()})
        time = cluster.ok("operator", "GET", f"/v1/queries/low/answer?at_least=s:{position}")["time"]
        await_rows(sink, postgres, [(1,)], f"SELECT 1 FROM cutwater_sinks WHERE time > '{time}'")
        return time

    with Cluster(FILES) as cluster, Postgres() as postgres:
        subscribe(cluster, {"alarms": ALARMS, "low": LOW})
        sink = start_sink(cluster, postgres, *CHANGES)
        write(insert=[["old", 22]])
        stop(sink)

        sink = start_sink(cluster, postgres)
        during = write(delete=[["old", 22]], insert=[["hole", 22]])
        write(delete=[["hole", 22]])
        if trigger:
            subscribe(cluster, {"low": LOW})
        write()
        stop(sink)

        sink = start_sink(cluster, postgres, *CHANGES)
        write(insert=[["later", 22]])

        told = postgres.sql(DOCUMENTED.replace("'exposed'", "'alarms'").replace("yesterday 12:00", during))
        assert "hole" in str(told) or "gap in the record" in str(told), (
            f"while the hole was open, the table says {told}"
        )
