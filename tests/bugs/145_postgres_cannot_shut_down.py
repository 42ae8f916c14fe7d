"""docs/feeds.md: a feed "waits by itself while the cluster is unavailable", and goes on when "Postgres restarts". While Cutwater is down, the
customer's Postgres is restarted (a fast shutdown). It must stop. With CONTROL=1 Cutwater stays up."""
from feedkit import *

with Postgres() as postgres, Cluster(network("rule(id: number)")) as cluster:
    postgres.sql("CREATE TABLE rule (id int PRIMARY KEY)")
    with Feed(cluster, postgres).await_stream() as feed:
        if not os.environ.get("CONTROL"):
            cluster.stop()
        postgres.sql("INSERT INTO rule VALUES (1)")
        time.sleep(1)
        postgres.process.send_signal(signal.SIGINT)
        if wait_for(lambda: postgres.process.poll() is not None, 75):
            holds("Postgres has stopped")
        state = subprocess.run([postgres.bin / "pg_isready", "-d", postgres.url], capture_output=True, text=True).stdout.strip()
    broken(f"after 75 s Postgres is still shutting down ({state}); once the feed is killed it {'stops' if wait_for(lambda: postgres.process.poll() is not None, 5) else 'still runs'}")
