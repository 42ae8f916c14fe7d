"""The column `change` of a user's own table of changes may be an enum."""

import pytest
from harness import Cluster, Postgres
from harness.sinks import ALARMS, FILES, await_rows, start_sink, subscribe


@pytest.mark.bug(405)
@pytest.mark.parametrize("kind", ["sign", "text"], ids=["trigger", "control"])
def test_a_table_of_changes_may_have_an_enum(kind):
    with Cluster(FILES) as cluster, Postgres() as postgres:
        subscribe(cluster, {"alarms": ALARMS})
        postgres.sql(f"""CREATE TYPE sign AS ENUM ('insert', 'delete');
            CREATE TABLE changes (cut bigint, time timestamptz, query text, change {kind}, "row" jsonb)""")
        cluster.write("s", insert={"e": [["a", 1]]})
        await_rows(start_sink(cluster, postgres, "--changes", "changes"), postgres, [("a", 1)])
