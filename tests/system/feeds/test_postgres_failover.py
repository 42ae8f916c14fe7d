"""A source shows no commit that a failover may undo, and a feed goes on at the promoted standby."""

import shutil
import signal
import subprocess
from contextlib import ExitStack

from harness import PORT, Cluster, Feed, Postgres, eventually, network, rows, settled, wait_for

VMS = network("vm(id: number)")


def test_a_commit_that_waits_for_a_synchronous_standby_is_not_shown(any_postgres):
    postgres = any_postgres
    postgres.sql("CREATE TABLE vm (id int PRIMARY KEY)")
    with Cluster(VMS) as cluster, Feed(cluster, postgres) as feed:
        postgres.sql("ALTER SYSTEM SET synchronous_standby_names = 'away'")
        feed.await_stream()
        postgres.stop()
        postgres.start()
        eventually(lambda: feed.log().count("following Postgres") == 2)
        with subprocess.Popen([postgres.bin / "psql", "-Xqc", "INSERT INTO vm VALUES (1)", postgres.url]) as writer:
            try:
                eventually(lambda: "waiting for a transaction" in feed.log() or rows(cluster, "vm"))
                assert (rows(cluster, "vm"), writer.poll()) == ([], None)
            finally:
                postgres.sql("ALTER SYSTEM RESET synchronous_standby_names")
                postgres.sql("SELECT pg_reload_conf()")
        feed.await_rows(cluster, "vm", [(1,)])


def test_a_feed_goes_on_at_the_promoted_standby_without_a_snapshot(new_postgres):
    primary = new_postgres
    primary.sql("CREATE TABLE vm (id int PRIMARY KEY)")
    standby = Postgres("hot_standby_feedback=on", "sync_replication_slots=on", port=PORT + 91, bin=primary.bin)
    shutil.rmtree(standby.folder / "data")
    standby.as_owner(primary.bin / "pg_basebackup", "-NRCSstandby", "-cfast", "-Ddata", "-d", primary.url)
    both = f"postgres://postgres@127.0.0.1:{standby.port},127.0.0.1:{primary.port}/postgres"
    with standby, Cluster(VMS) as cluster, Feed(cluster, both) as feed:
        feed.await_stream()

        def is_copied():
            primary.sql("INSERT INTO vm SELECT count(*) FROM vm; SELECT pg_log_standby_snapshot()")
            return standby.sql("SELECT 1 FROM pg_replication_slots WHERE synced AND NOT temporary")

        assert wait_for(is_copied, pause=0.5), "the standby has no copy of the slot"
        feed.await_rows(cluster, "vm", primary.sql("TABLE vm"))
        eventually(lambda: standby.sql("TABLE vm") == primary.sql("TABLE vm"))
        primary.stop(signal.SIGINT)
        standby.sql("SELECT pg_promote()")
        standby.sql("DELETE FROM vm WHERE id = 0; INSERT INTO vm VALUES (1000)")
        feed.await_rows(cluster, "vm", standby.sql("TABLE vm"))
        assert feed.log().count("taking a snapshot") == 1


def test_nor_does_a_snapshot_show_a_commit_that_waits():
    def awaits(session):
        return postgres.sql(f"SELECT 1 FROM pg_locks WHERE NOT granted AND transactionid = '{session}'")

    with Postgres() as postgres, Cluster(VMS) as cluster, ExitStack() as first, ExitStack() as second:
        postgres.sql("CREATE TABLE vm (id int PRIMARY KEY); CREATE PUBLICATION cutwater_db FOR TABLE vm")
        postgres.sql("ALTER SYSTEM SET synchronous_standby_names = 'away'")
        postgres.stop()
        postgres.start()
        # A new slot waits twice for the transactions that are open. One that begins after that is not waited for.
        id = first.enter_context(postgres.open_transaction())
        with Feed(cluster, postgres) as feed:
            eventually(lambda: awaits(id))
            id = second.enter_context(postgres.open_transaction())
            first.close()
            eventually(lambda: awaits(id))
            with subprocess.Popen([postgres.bin / "psql", "-Xqc", "INSERT INTO vm VALUES (1)", postgres.url]):
                try:
                    eventually(lambda: postgres.sql("SELECT 1 FROM pg_stat_activity WHERE wait_event = 'SyncRep'"))
                    second.close()
                    eventually(lambda: "waiting for a" in feed.log() or "following Postgres" in feed.log())
                    assert settled(cluster, "vm") == []
                finally:
                    postgres.sql("ALTER SYSTEM RESET synchronous_standby_names")
                    postgres.sql("SELECT pg_reload_conf()")
            feed.await_rows(cluster, "vm", [(1,)])
