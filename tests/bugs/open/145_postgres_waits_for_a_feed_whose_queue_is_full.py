"""Bug 145, with 40 MB written to Postgres while Cutwater is down. A fast shutdown must end in seconds. With CONTROL=1 it is one row.
SENDER_TIMEOUT sets `wal_sender_timeout`."""
from feedkit import *

with Postgres("wal_sender_timeout=" + os.environ.get("SENDER_TIMEOUT", "0")) as postgres, Cluster(network("rule(id: number, vm: symbol)")) as cluster:
    postgres.sql("CREATE TABLE rule (id int PRIMARY KEY, vm text)")
    with Feed(cluster, postgres).await_stream() as feed:
        cluster.stop()
        postgres.sql(f"INSERT INTO rule SELECT i, repeat('x', 1000) FROM generate_series(1, {1 if os.environ.get('CONTROL') else 40_000}) i")
        time.sleep(2)
        postgres.process.send_signal(signal.SIGINT)
        if wait_for(lambda: postgres.process.poll() is not None, 90):
            holds("Postgres has stopped")
    broken(f"after 90 s Postgres is still shutting down; once the feed is killed it {'stops' if wait_for(lambda: postgres.process.poll() is not None, 5) else 'still runs'}")
