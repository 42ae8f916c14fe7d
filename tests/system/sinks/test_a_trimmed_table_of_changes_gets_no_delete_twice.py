"""A table of changes gets no second delete of a row whose insert was trimmed from it."""

import pytest
from harness import Cluster, Postgres
from harness.sinks import ALARMS, FILES, await_rows, start_sink, subscribe


@pytest.mark.bug(405)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_trimmed_table_of_changes_gets_no_delete_twice(trigger):
    with Cluster(FILES) as cluster, Postgres() as postgres:
        subscribe(cluster, {"alarms": ALARMS})
        cluster.write("s", insert={"e": [["a", 1]]})
        sink = start_sink(cluster, postgres, "--changes", "changes")
        await_rows(sink, postgres, [("a", 1)])
        cluster.write("s", delete={"e": [["a", 1]]})
        await_rows(sink, postgres, [])
        if trigger:
            postgres.sql("DELETE FROM changes WHERE id = 1")
        postgres.sql("VACUUM FULL changes")
        cluster.write("s", insert={"e": [["b", 2]]})
        await_rows(sink, postgres, [("b", 2)])
        deletes = postgres.sql("""SELECT id, cut, "row" FROM changes WHERE change = 'delete'""")
        assert len(deletes) == 1, deletes
