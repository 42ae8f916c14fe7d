"""A Postgres feed that cannot reach the cluster keeps the slot from no feed that can."""

import pytest
from harness import PORT, Cluster, Feed, Postgres, Proxy, eventually, network, rows, wait_for

pytestmark = pytest.mark.bug(427)
FILES = network("t(id: number)")
TABLE = "CREATE TABLE t (id int PRIMARY KEY)"


def test_a_feed_that_is_cut_off_becomes_the_standby_of_its_standby():
    with Cluster(FILES) as cluster, Postgres() as postgres:
        postgres.sql(TABLE)
        proxy = Proxy(PORT + 80, cluster.urls()[0])
        with Feed(cluster, postgres, CUTWATER_URL=proxy.url).await_stream() as first, Feed(cluster, postgres) as second:
            eventually(lambda: "standing by" in second.log())
            proxy.mode = "drop"
            for change in "INSERT INTO t VALUES (1)", "UPDATE t SET id = 2":
                postgres.sql(change)
            assert wait_for(lambda: rows(cluster, "t") == [(2,)], 50), "the slot is kept"

            proxy.mode = "pass"
            eventually(lambda: "standing by" in first.log())
            second.process.kill()
            postgres.sql("INSERT INTO t VALUES (3)")
            first.await_rows(cluster, "t", [(2,), (3,)])


def test_a_standby_that_is_cut_off_does_not_keep_the_slot():
    with Cluster(FILES) as cluster, Postgres() as postgres:
        postgres.sql(TABLE)
        proxy = Proxy(PORT + 80, cluster.urls()[0])
        with Feed(cluster, postgres).await_stream() as first, Feed(cluster, postgres, CUTWATER_URL=proxy.url) as second:
            eventually(lambda: "standing by" in second.log())
            proxy.mode = "drop"
            first.process.kill()
            eventually(lambda: "is the cluster up?" in second.log())
            postgres.sql("INSERT INTO t VALUES (1)")
            with Feed(cluster, postgres) as restarted:
                assert wait_for(lambda: rows(cluster, "t") == [(1,)]), f"the slot is kept: {restarted.log()}"


@pytest.mark.slow
@pytest.mark.parametrize("within", ["snapshot", "transaction"])
def test_a_feed_gives_way_within_a_large_change(within):
    load = "INSERT INTO t SELECT id, repeat('x', 1000) FROM generate_series(1, 60000) id"
    with Cluster(network("t(id: number, text: symbol)")) as cluster, Postgres() as postgres:
        postgres.sql("CREATE TABLE t (id int PRIMARY KEY, text text);" + load * (within == "snapshot"))
        proxy = Proxy(PORT + 80, cluster.urls()[0])

        def is_held():
            return cluster.call("operator", "GET", "/v1/sources/db/producers/feed")[1].get("continued")

        with Feed(cluster, postgres, CUTWATER_URL=proxy.url) as first:
            if within == "transaction":
                first.await_stream()
                postgres.sql(load)
            eventually(is_held, pause=0.005)
            proxy.mode = "drop"
            with Feed(cluster, postgres).await_stream():
                eventually(lambda: not is_held())
                proxy.mode = "pass"
                eventually(lambda: "standing by" in first.log())
                postgres.sql("DELETE FROM t WHERE id % 30000 <> 0")
                eventually(lambda: cluster.cli("show", "db.t").stdout.count("x" * 1000) == 2)
