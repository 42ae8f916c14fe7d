"""A sink refuses a table of changes that may hide rows from it, as it would record those again."""

import pytest
from harness import Cluster, Postgres, wait_for
from harness.command import start
from harness.sinks import ALARMS, FILES, await_rows, subscribe

SETUP = """CREATE ROLE sink LOGIN; GRANT CREATE ON SCHEMA public TO sink;
CREATE TABLE changes (cut bigint, time timestamptz, query text, change text, "row" jsonb);
GRANT SELECT, INSERT ON changes TO sink; ALTER TABLE changes ENABLE ROW LEVEL SECURITY;
CREATE POLICY appends ON changes FOR INSERT TO sink WITH CHECK (true);"""


@pytest.mark.bug(511)
def test_a_table_of_changes_is_refused_while_row_security_applies():
    with Cluster(FILES) as cluster, Postgres() as postgres:
        subscribe(cluster, {"alarms": ALARMS})
        cluster.write("s", insert={"e": [["a", 22]]})
        postgres.sql(SETUP)
        url = postgres.url.replace("postgres@", "sink@")
        command = cluster, "sink", "postgres", "s", "--database", url, "--changes", "changes"
        sink = start(*command)
        assert wait_for(sink.has_ended, 30) and "BYPASSRLS" in sink.said()
        postgres.sql("ALTER ROLE sink BYPASSRLS")
        await_rows(start(*command), postgres, [("a", 22)])
