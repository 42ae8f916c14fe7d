"""The table of changes says that it does not know a time which it has not recorded, also if it had no entry until then.

A sink with `--changes` has had only empty answers, as alarms mostly are. In the control it has recorded one row that
came and went. Then a hole opens and closes, while (a) the sink runs without `--changes`, or (b) the query is not yet
in the subscription. Then the query is recorded, and the manual's statement asks what was exposed while the hole was
open.
"""

import re

import pytest
from harness import Cluster, Postgres
from harness.cluster import ROOT
from harness.sinks import ALARMS, FILES, await_rows, start_sink, stop, subscribe

DOCUMENTED = re.search(r"```sql\n(.*?);\n```", (ROOT / "docs/sinks.md").read_text(), re.DOTALL)[1]
OTHER = ALARMS.removesuffix(".") + ", port > 1000."
CHANGES = "--changes", "changes"


@pytest.mark.bug(1029)
@pytest.mark.parametrize("case", ["run without it", "added query"])
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_gap_is_recorded_though_the_table_is_empty(trigger, case):
    def write(**changes):
        """Gives the time of a cut that has the write, once the sink is past that."""
        position = cluster.write("s", **{verb: {"e": rows} for verb, rows in changes.items()})
        time = cluster.ok("operator", "GET", f"/v1/queries/other/answer?at_least=s:{position}")["time"]
        await_rows(sink, postgres, [(1,)], f"SELECT 1 FROM cutwater_sinks WHERE time > '{time}'")
        return time

    with Cluster(FILES) as cluster, Postgres() as postgres:
        both = {"alarms": ALARMS, "other": OTHER}
        subscribe(cluster, {"other": OTHER} if case == "added query" else both)
        sink = start_sink(cluster, postgres, *CHANGES)
        write()
        if not trigger:
            write(insert=[["earlier", 2000]])
            write(delete=[["earlier", 2000]])
        if case == "run without it":
            stop(sink)
            sink = start_sink(cluster, postgres)

        during = write(insert=[["hole", 22]])
        write(delete=[["hole", 22]])

        if case == "run without it":
            stop(sink)
            sink = start_sink(cluster, postgres, *CHANGES)
        subscribe(cluster, both)
        write(insert=[["later", 22]])

        told = postgres.sql(DOCUMENTED.replace("'exposed'", "'alarms'").replace("yesterday 12:00", during))
        assert "hole" in str(told) or "gap in the record" in str(told), (
            f"while the hole was open, the table says {told}"
        )
