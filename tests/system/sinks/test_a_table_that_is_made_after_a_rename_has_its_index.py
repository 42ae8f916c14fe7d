"""The table that a Postgres sink makes after the old one was renamed has an index, and so takes deletes in seconds."""

import pytest
from harness import Cluster, Postgres, eventually, wait_for
from harness.sinks import ALARMS, FILES, await_rows, select, start_sink, subscribe

COUNT = "SELECT count(*) FROM alarms"


@pytest.mark.bug(404)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_table_that_is_made_after_a_rename_has_its_index(trigger):
    with Cluster(FILES) as cluster, Postgres() as postgres:
        subscribe(cluster, {"alarms": ALARMS})
        sink = start_sink(cluster, postgres)
        await_rows(sink, postgres, [])

        postgres.sql("ALTER TABLE alarms RENAME TO alarms_old" if trigger else "DROP TABLE alarms")
        cluster.write("s", insert={"e": [["a", 1]]})
        await_rows(sink, postgres, [("a", 1)])
        storm = {"e": [[f"vm-{n}", 22] for n in range(100_000)]}
        cluster.write("s", insert=storm)
        eventually(lambda: select(postgres, COUNT) == [(100_001,)])
        cluster.write("s", delete=storm)

        indexes = postgres.sql("SELECT indexname FROM pg_indexes WHERE tablename = 'alarms'")
        assert wait_for(lambda: select(postgres, COUNT) == [(1,)], 60, 0.3), (
            f"not applied after 60 s; indexes: {indexes}"
        )
