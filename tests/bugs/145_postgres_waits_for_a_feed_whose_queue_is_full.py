"""Bug 145, with 40 MB written to Postgres while Cutwater is down. A fast shutdown must end in seconds, and lose nothing. With CONTROL=1 it is one row.
SENDER_TIMEOUT sets `wal_sender_timeout`."""
from feedkit import *

count = 1 if os.environ.get("CONTROL") else 40_000
with Postgres("wal_sender_timeout=" + os.environ.get("SENDER_TIMEOUT", "0")) as postgres, Cluster(network("rule(id: number, vm: symbol)")) as cluster:
    postgres.sql("CREATE TABLE rule (id int PRIMARY KEY, vm text)")
    with Feed(cluster, postgres).await_stream() as feed:
        cluster.stop()
        postgres.sql(f"INSERT INTO rule SELECT i, repeat('x', 1000) FROM generate_series(1, {count}) i")
        time.sleep(2)
        postgres.process.send_signal(signal.SIGINT)
        if not wait_for(lambda: postgres.process.poll() is not None, 90):
            broken("after 90 s Postgres is still shutting down")
        postgres.start()
        cluster.start()
        if not wait_for(lambda: len(rows(cluster, "rule")) == count, 120):
            broken(f"the source has {len(rows(cluster, 'rule'))} of {count} rows: {feed.log()}")
        holds("Postgres has stopped, and the feed has gone on since")
