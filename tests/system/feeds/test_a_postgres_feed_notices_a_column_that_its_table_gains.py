"""A Postgres feed feeds a column of its relation once the table has it, or stops."""

import pytest
from harness import Cluster, Feed, Postgres, eventually, network, rows

MIGRATION = "ALTER TABLE rule ADD action text NOT NULL DEFAULT 'deny'"


@pytest.mark.bug(367)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_postgres_feed_notices_a_column_that_its_table_gains(trigger):
    files = network("rule(id: number, port: number, action: symbol)")
    files["network.toml"] = files["network.toml"].replace("keys.", 'defaults.rule.action = "deny"\nkeys.')
    with Cluster(files) as cluster, Postgres() as postgres:
        postgres.sql("CREATE TABLE rule (id int PRIMARY KEY, port int NOT NULL); INSERT INTO rule VALUES (1, 80)")
        if not trigger:
            postgres.sql(MIGRATION)
        with Feed(cluster, postgres) as feed:
            feed.await_stream()
            if trigger:
                postgres.sql(MIGRATION)
            postgres.sql("INSERT INTO rule VALUES (2, 22, 'allow')")
            eventually(lambda: feed.has_stopped() or len(rows(cluster, "rule")) == 2)
            if not feed.has_stopped():
                got = rows(cluster, "rule")
                assert got == postgres.sql("TABLE rule"), f"the source has {got}"
