"""A feed never fills in a value that differs from the table's."""

import pytest
from harness import Cluster, Feed, Postgres, network, rows


def with_default(column):
    files = network(f"rule(id: number, port: number, {column}: number)")
    files["network.toml"] = files["network.toml"].replace("keys.", f"defaults.rule.{column} = 0\nkeys.")
    return files


@pytest.mark.bug(310)
@pytest.mark.parametrize(
    "column, definition, reason",
    [("is_ssh", "GENERATED ALWAYS AS ((port = 22)::int) STORED", "generated"), ("isSsh", "DEFAULT 1", "letter case")],
    ids=["generated", "letter case"],
)
def test_a_column_that_cannot_be_fed_is_not_left_to_its_default(column, definition, reason):
    with Cluster(with_default(column)) as cluster, Postgres() as postgres:
        postgres.sql(f"CREATE TABLE rule (id int PRIMARY KEY, port int, {column} int {definition})")
        postgres.sql("INSERT INTO rule VALUES (1, 22)")
        with Feed(cluster, postgres) as feed:
            assert reason in feed.error() and rows(cluster, "rule") == []


@pytest.mark.bug(367)
@pytest.mark.parametrize("then", ["SELECT", "UPDATE rule SET port = 23"], ids=["idle", "update"])
def test_a_feed_stops_when_the_table_gains_a_column_that_was_left_to_its_default(any_postgres, then):
    with Cluster(with_default("zone")) as cluster:
        any_postgres.sql("CREATE TABLE rule (id int PRIMARY KEY, port int); INSERT INTO rule VALUES (1, 22)")
        with Feed(cluster, any_postgres) as feed:
            feed.await_stream().await_rows(cluster, "rule", [(1, 22, 0)])
            any_postgres.sql(f"ALTER TABLE rule ADD zone int DEFAULT 7; {then}")
            assert "--resnapshot" in feed.error() and rows(cluster, "rule") == [(1, 22, 0)]
        with Feed(cluster, any_postgres, "--resnapshot") as feed:
            feed.await_stream()
            any_postgres.sql("UPDATE rule SET port = 24")
            feed.await_rows(cluster, "rule", [(1, 24, 7)])


@pytest.mark.parametrize("is_running", [True, False], ids=["running", "restarted"])
def test_a_changed_scale_leaves_no_row_in_the_old_one(is_running):
    with Cluster(network("price(id: number, amount: symbol)")) as cluster, Postgres() as postgres:
        postgres.sql("CREATE TABLE price (id int PRIMARY KEY, amount numeric(9, 2)); INSERT INTO price VALUES (1, 1.5)")
        alter = "ALTER TABLE price ALTER amount TYPE numeric(9, 3); INSERT INTO price VALUES (2, 2.5)"
        with Feed(cluster, postgres) as feed:
            feed.await_stream().await_rows(cluster, "price", [(1, "1.50")])
            if is_running:
                postgres.sql(alter)
                assert "--resnapshot" in feed.error()
        if not is_running:
            postgres.sql(alter)
        with Feed(cluster, postgres) as feed:
            assert "--resnapshot" in feed.error() and rows(cluster, "price") == [(1, "1.50")]
        with Feed(cluster, postgres, "--resnapshot") as feed:
            feed.await_rows(cluster, "price", [(1, "1.500"), (2, "2.500")])


def test_a_table_that_is_truncated_and_filled_in_one_transaction_has_just_the_new_rows():
    refill = (
        "INSERT INTO rule VALUES (9, 9); TRUNCATE rule RESTART IDENTITY; INSERT INTO rule (port) VALUES ({})".format
    )
    with Cluster(network("rule(id: number, port: number)")) as cluster, Postgres() as postgres:
        postgres.sql("CREATE TABLE rule (id serial PRIMARY KEY, port int); INSERT INTO rule (port) VALUES (1), (2)")
        with Feed(cluster, postgres) as feed:
            feed.await_stream()
            postgres.sql(refill(22))
            feed.await_rows(cluster, "rule", [(1, 22)])
        postgres.sql(refill(23))
        postgres.stop()
        postgres.start()
        with Feed(cluster, postgres) as feed:
            feed.await_rows(cluster, "rule", [(1, 23)])
