"""The table of `--changes` adds up to the answer, also if the sink has run before that table was made."""

import pytest
from harness import Cluster, Postgres, eventually
from harness.sinks import ALARMS, FILES, await_rows, order_snapshot, start_sink, stop, subscribe

CHANGES = ["--changes", "changes"]
DOCUMENTED = """SELECT "row"->>'vm' FROM changes WHERE query = 'alarms' AND time <= now()
    GROUP BY "row" HAVING count(*) % 2 = 1"""
LEASE = "SELECT lease FROM cutwater_sinks"


@pytest.mark.bug(405)
@pytest.mark.parametrize("case", ["trigger-added", "trigger-dropped", "control"])
def test_a_new_table_of_changes_adds_up_to_the_answer(case):
    with Cluster(FILES) as cluster, Postgres() as postgres:
        subscribe(cluster, {"alarms": ALARMS})
        cluster.write("s", insert={"e": [["vm-1", 22], ["vm-2", 22]]})
        sink = start_sink(cluster, postgres, *([] if case == "trigger-added" else CHANGES))
        await_rows(sink, postgres, [("vm-1", 22), ("vm-2", 22)])
        stop(sink)
        first = postgres.sql(LEASE)

        if case == "trigger-dropped":
            postgres.sql("DROP TABLE changes")
        else:
            order_snapshot(cluster)
        sink = start_sink(cluster, postgres, *CHANGES)
        eventually(lambda: postgres.sql(LEASE) != first)
        cluster.write("s", delete={"e": [["vm-1", 22]]})
        await_rows(sink, postgres, [("vm-2", 22)])

        assert postgres.sql(DOCUMENTED) == [("vm-2",)]
