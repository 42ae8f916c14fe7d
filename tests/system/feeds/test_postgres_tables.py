"""A feed follows tables as people have them: with domains, large values and partitions, and through migrations."""

import pytest
from harness import Cluster, Feed, Postgres, network
from harness.steps import apply

VMS = network("vm(id: number, name: symbol)")
LARGE = "(SELECT string_agg(md5(n::text || random()), '') FROM generate_series(1, 200) n)"


def follows(cluster, postgres, feed, *steps, columns="id, name"):
    for step in steps:
        postgres.sql(step)
        feed.await_rows(cluster, "vm", postgres.sql(f"SELECT {columns} FROM vm"))


def snapshots(feed):
    return feed.log().count("taking a snapshot at")


def test_a_domain_is_fed_as_its_base_type():
    with Postgres() as postgres, Cluster(network("vm(id: number, a: symbol, b: number)")) as cluster:
        postgres.sql("""CREATE DOMAIN flag AS boolean; CREATE DOMAIN strict AS flag NOT NULL;
            CREATE DOMAIN code AS char(5);
            CREATE TABLE vm (id code PRIMARY KEY, a flag, b strict); INSERT INTO vm VALUES ('1', true, false)""")
        with Feed(cluster, postgres) as feed:
            feed.await_stream()
            postgres.sql("INSERT INTO vm VALUES ('2', false, true)")
            feed.await_rows(cluster, "vm", [(1, "true", 0), (2, "false", 1)])


def test_rows_never_mix_two_values_for_null():
    with Postgres() as postgres, Cluster(VMS) as cluster:
        postgres.sql("CREATE TABLE vm (id int PRIMARY KEY, name text)")
        for id, (null, expected_snapshots) in enumerate([("none", 1), ("none", 0), ("other", 1)]):
            postgres.sql(f"INSERT INTO vm VALUES ({id}, NULL)")
            with Feed(cluster, postgres, "--null", f"vm.name={null}") as feed:
                feed.await_rows(cluster, "vm", [(each, null) for each in range(id + 1)])
                assert snapshots(feed.await_stream()) == expected_snapshots


def test_a_feed_goes_on_when_its_relation_gains_a_column_that_the_table_lacks():
    wider = network("vm(id: number, name: symbol, zone: symbol)")
    wider["network.toml"] = wider["network.toml"].replace("keys.", 'defaults.vm.zone = "none"\nkeys.')
    with Postgres() as postgres, Cluster(VMS) as cluster:
        postgres.sql("CREATE TABLE vm (id int PRIMARY KEY, name text); INSERT INTO vm VALUES (1, 'a'), (2, 'b')")
        step = "DELETE FROM vm WHERE id = {0}; INSERT INTO vm VALUES ({0} + 2, 'c')"
        with Feed(cluster, postgres) as feed:
            feed.await_stream()
            apply(cluster, wider)
            follows(cluster, postgres, feed, step.format(1), columns="id, name, 'none'")
        with Feed(cluster, postgres) as feed:
            follows(cluster, postgres, feed.await_stream(), step.format(2), columns="id, name, 'none'")
            assert snapshots(feed) == 0
        postgres.sql("ALTER TABLE vm ADD zone text DEFAULT 'eu'")
        with Feed(cluster, postgres) as feed:
            assert "--resnapshot" in feed.error()
        with Feed(cluster, postgres, "--resnapshot") as feed:
            feed.await_rows(cluster, "vm", [(3, "c", "eu"), (4, "c", "eu")])


MIGRATIONS = [
    "ALTER TABLE vm ADD note text; INSERT INTO vm (id, name) VALUES (2, 'b')",
    "UPDATE vm SET name = 'c'; ALTER TABLE vm DROP old; UPDATE vm SET id = id + 10",
    "ALTER TABLE vm RENAME note TO remark; DELETE FROM vm WHERE id = 11",
    "ALTER TABLE vm ALTER remark TYPE int USING 1, ADD made float DEFAULT random(); UPDATE vm SET name = 'd'",
]


@pytest.mark.parametrize("is_running", [True, False], ids=["running", "away"])
def test_columns_that_are_not_fed_come_and_go_without_a_snapshot(any_postgres, is_running):
    any_postgres.sql("CREATE TABLE vm (old text, id int PRIMARY KEY, name text); INSERT INTO vm VALUES ('', 1, 'a')")
    with Cluster(VMS) as cluster:
        with Feed(cluster, any_postgres) as feed:
            follows(cluster, any_postgres, feed.await_stream(), *MIGRATIONS * is_running)
            assert snapshots(feed) == 1
        for migration in MIGRATIONS * (not is_running):
            any_postgres.sql(migration)
        with Feed(cluster, any_postgres) as feed:
            follows(cluster, any_postgres, feed, "UPDATE vm SET name = 'e'")
            assert snapshots(feed) == 0
            any_postgres.sql("ALTER TABLE vm RENAME name TO was; ALTER TABLE vm ADD name text DEFAULT 'new'")
            assert "table public.vm has changed, at column `name`" in feed.error()


PARTITIONED = """CREATE TABLE vm (id int PRIMARY KEY, name text) PARTITION BY RANGE (id);
    CREATE TABLE low PARTITION OF vm FOR VALUES FROM (0) TO (10);
    CREATE TABLE high PARTITION OF vm FOR VALUES FROM (10) TO (20) PARTITION BY HASH (id);
    CREATE TABLE even PARTITION OF high FOR VALUES WITH (MODULUS 2, REMAINDER 0);
    CREATE TABLE odd (gone int, name text, id int NOT NULL); ALTER TABLE odd DROP gone;
    ALTER TABLE high ATTACH PARTITION odd FOR VALUES WITH (MODULUS 2, REMAINDER 1);
    INSERT INTO vm SELECT n, 'vm-' || n FROM generate_series(1, 15) n;"""


@pytest.mark.parametrize(
    "publication",
    ["", "CREATE PUBLICATION cutwater_db FOR ALL TABLES WITH (publish_via_partition_root)"],
    ids=["own", "via_root"],
)
def test_a_partitioned_table_is_followed(any_postgres, publication):
    any_postgres.sql(PARTITIONED + publication)
    with Cluster(VMS) as cluster, Feed(cluster, any_postgres) as feed:
        moves = (
            "UPDATE vm SET id = id + 15 WHERE id < 5; UPDATE vm SET name = name || '!'; DELETE FROM vm WHERE id > 17"
        )
        follows(cluster, any_postgres, feed.await_stream(), moves, "ALTER TABLE vm ADD note text; DELETE FROM odd")
        assert snapshots(feed) == 1
        follows(
            cluster,
            any_postgres,
            feed,
            "TRUNCATE even; INSERT INTO vm VALUES (19, 'later')",
            "ALTER TABLE vm DETACH PARTITION low CONCURRENTLY",
            "UPDATE low SET name = 'apart'; UPDATE vm SET name = 'within'",
            "ALTER TABLE vm ATTACH PARTITION low FOR VALUES FROM (0) TO (10)",
            "CREATE TABLE rest PARTITION OF vm DEFAULT; INSERT INTO vm VALUES (99, 'rest')",
            "DROP TABLE high",
            "TRUNCATE vm; INSERT INTO vm VALUES (1, 'anew')",
        )


def test_a_user_needs_to_select_only_the_fed_columns():
    with Postgres() as postgres, Cluster(VMS) as cluster:
        postgres.sql(f"""{PARTITIONED} ALTER TABLE vm ADD secret text; CREATE PUBLICATION cutwater_db FOR TABLE vm;
                         CREATE USER feed REPLICATION; GRANT SELECT (id, name) ON vm, low, even TO feed""")
        user = postgres.url.replace("postgres@", "feed@")
        with Feed(cluster, user) as feed:
            assert "must be able to select the fed columns of public.odd" in feed.error()
        postgres.sql("GRANT SELECT (id, name) ON odd TO feed")
        with Feed(cluster, user) as feed:
            follows(cluster, postgres, feed.await_stream(), "UPDATE vm SET name = 'b'")


@pytest.mark.parametrize("flags", [[], ["--skip-bad-rows"]], ids=["strict", "skipping"])
def test_an_update_keeps_the_large_value_that_it_leaves_alone(flags):
    def step(*steps):
        follows(cluster, postgres, feed, *steps, columns="id, name, n")

    with Postgres() as postgres, Cluster(network("vm(id: number, name: symbol, n: number)")) as cluster:
        postgres.sql(f"CREATE TABLE vm (id int PRIMARY KEY, name text, n int); INSERT INTO vm VALUES (1, {LARGE}, 0)")
        with Feed(cluster, postgres, *flags) as feed:
            feed.await_stream()
            step("UPDATE vm SET n = 1", f"INSERT INTO vm VALUES (2, {LARGE}, 0); UPDATE vm SET id = id + 10")
            step(f"UPDATE vm SET name = {LARGE} WHERE id = 11", "UPDATE vm SET n = 2")
            postgres.stop()
            postgres.start()
            step("UPDATE vm SET n = 3")
            assert snapshots(feed) == 1
        with Feed(cluster, postgres, *flags) as feed:
            step("UPDATE vm SET n = 4", "UPDATE vm SET n = 5", "UPDATE vm SET id = id + 10")
            assert snapshots(feed) == 1 and "REPLICA IDENTITY FULL" in feed.log()


def test_a_short_value_that_is_stored_apart_costs_one_snapshot():
    with Postgres() as postgres, Cluster(network("vm(id: number, name: symbol, n: number)")) as cluster:
        postgres.sql("""CREATE TABLE vm (id int PRIMARY KEY, name text, n int, wide text);
            ALTER TABLE vm ALTER wide SET STORAGE PLAIN;
            INSERT INTO vm SELECT n, md5(n::text) || 'x', 0, repeat('w', 3000) FROM generate_series(1, 3) n""")
        with Feed(cluster, postgres) as feed:
            steps = (f"UPDATE vm SET n = 1 WHERE id = {id}" for id in (1, 2, 3))
            follows(cluster, postgres, feed.await_stream(), *steps, columns="id, name, n")
            assert snapshots(feed) == 2
