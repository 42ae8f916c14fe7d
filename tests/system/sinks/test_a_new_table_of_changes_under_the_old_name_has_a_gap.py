"""A table of changes that the sink makes anew does not say that nothing was exposed before it existed.

A hole opens and closes, and is recorded. The table is renamed to be archived, and the sink makes a new one: under
the old name, or in the control under another. The manual's statement asks the new table what was exposed while the
hole was open.
"""

import re

import pytest
from harness import Cluster, Postgres
from harness.cluster import ROOT
from harness.sinks import ALARMS, FILES, await_rows, start_sink, stop, subscribe

DOCUMENTED = re.search(r"```sql\n(.*?);\n```", (ROOT / "docs/sinks.md").read_text(), re.DOTALL)[1]


@pytest.mark.bug(1168)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_new_table_of_changes_under_the_old_name_has_a_gap(trigger):
    def write(**changes):
        position = cluster.write("s", **{verb: {"e": rows} for verb, rows in changes.items()})
        time = cluster.ok("operator", "GET", f"/v1/queries/alarms/answer?at_least=s:{position}")["time"]
        await_rows(sink, postgres, [(1,)], f"SELECT 1 FROM cutwater_sinks WHERE time > '{time}'")
        return time

    with Cluster(FILES) as cluster, Postgres() as postgres:
        subscribe(cluster, {"alarms": ALARMS})
        sink = start_sink(cluster, postgres, "--changes", "changes")
        write()
        during = write(insert=[["hole", 22]])
        write(delete=[["hole", 22]])
        stop(sink)

        postgres.sql("ALTER TABLE changes RENAME TO changes_2026")
        name = "changes" if trigger else "changes_2027"
        sink = start_sink(cluster, postgres, "--changes", name)
        write(insert=[["later", 22]])

        statement = DOCUMENTED.replace("'exposed'", "'alarms'").replace("FROM changes", f"FROM {name}")
        told = postgres.sql(statement.replace("yesterday 12:00", during))
        assert "gap in the record" in str(told), f"while the hole was open, the new table says {told}"
