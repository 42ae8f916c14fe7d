"""A running Postgres feed keeps to its columns when it reconnects, though its relation has gained one."""

import pytest
from harness import Cluster, Feed, Postgres, eventually, network, rows, wait_for


@pytest.mark.bug(407)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_feed_reconnects_after_a_column_was_added(trigger):
    with Cluster(network("t(id: number, vm: symbol)")) as cluster, Postgres() as postgres:
        postgres.sql("CREATE TABLE t (id int PRIMARY KEY, vm text, rack int DEFAULT 7)")
        with Feed(cluster, postgres) as feed:
            feed.await_stream()
            if trigger:
                files = network("t(id: number, vm: symbol, rack: number)")
                cluster.define(
                    files | {"network.toml": files["network.toml"].replace("keys.", "defaults.t.rack = 0\nkeys.")}
                )
                cluster.cli("apply", cluster.folder / "network.toml", check=True)
            postgres.sql("INSERT INTO t VALUES (1, 'a')")
            assert wait_for(lambda: len(rows(cluster, "t")) == 1)

            postgres.stop()
            postgres.start()
            postgres.sql("INSERT INTO t VALUES (2, 'b')")

            wait_for(lambda: len(rows(cluster, "t")) == 2 or feed.has_stopped())
            assert len(rows(cluster, "t")) == 2, feed.log().splitlines()[-1]


@pytest.mark.bug(407)
def test_a_standby_follows_a_feed_that_has_done_without_an_added_column():
    with Cluster(network("t(id: number)")) as cluster, Postgres() as postgres:
        postgres.sql("CREATE TABLE t (id int PRIMARY KEY, rack int DEFAULT 7)")
        with Feed(cluster, postgres).await_stream() as first, Feed(cluster, postgres) as standby:
            eventually(lambda: "standing by" in standby.log())
            files = network("t(id: number, rack: number)")
            cluster.define(
                files | {"network.toml": files["network.toml"].replace("keys.", "defaults.t.rack = 0\nkeys.")}
            )
            cluster.cli("apply", cluster.folder / "network.toml", check=True)
            first.process.kill()
            postgres.sql("INSERT INTO t VALUES (1)")
            standby.await_stream().await_rows(cluster, "t", [(1, 0)])
        with Feed(cluster, postgres) as restarted:
            assert "--resnapshot" in restarted.error()
        with Feed(cluster, postgres, "--resnapshot") as restarted:
            restarted.await_rows(cluster, "t", [(1, 7)])
