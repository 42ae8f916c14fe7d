"""The manual's statement gives no old rows for a time at which the sink recorded in another table of changes.

A sink records the row `old` in `changes`. It is started again with `--changes changes_2027`, as to begin a new
table. In the control it is started without `--changes`. `old` goes, and a hole opens. The manual's statement asks
`changes` what was exposed then.
"""

import re

import pytest
from harness import Cluster, Postgres
from harness.cluster import ROOT
from harness.sinks import ALARMS, FILES, await_rows, start_sink, stop, subscribe

DOCUMENTED = re.search(r"```sql\n(.*?);\n```", (ROOT / "docs/sinks.md").read_text(), re.DOTALL)[1]


@pytest.mark.bug(1165)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_table_of_changes_that_was_left_knows_its_end(trigger):
    def write(**changes):
        position = cluster.write("s", **{verb: {"e": rows} for verb, rows in changes.items()})
        time = cluster.ok("operator", "GET", f"/v1/queries/alarms/answer?at_least=s:{position}")["time"]
        await_rows(sink, postgres, [(1,)], f"SELECT 1 FROM cutwater_sinks WHERE time > '{time}'")
        return time

    with Cluster(FILES) as cluster, Postgres() as postgres:
        subscribe(cluster, {"alarms": ALARMS})
        sink = start_sink(cluster, postgres, "--changes", "changes")
        write(insert=[["old", 22]])
        stop(sink)

        sink = start_sink(cluster, postgres, *(["--changes", "changes_2027"] if trigger else []))
        during = write(delete=[["old", 22]], insert=[["hole", 22]])

        told = postgres.sql(DOCUMENTED.replace("'exposed'", "'alarms'").replace("yesterday 12:00", during))
        assert "hole" in str(told) or "gap in the record" in str(told), (
            f"while the hole was open, the table says {told}"
        )
