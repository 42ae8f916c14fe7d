"""Bug 195, again. feeds.md: a feed connects again "after 30 s if it is lost in silence, or the `tcp_user_timeout` in `--database`". Here that happens during its snapshot.
With CONTROL=1 it happens while it streams. Run it in a network namespace of its own."""
from feedkit import *

with Postgres("wal_sender_timeout=10s") as postgres, Cluster(network("rule(id: number)")) as cluster:
    postgres.sql("CREATE TABLE rule (id int PRIMARY KEY)")
    # A snapshot waits for the transactions that are open.
    other = subprocess.Popen([postgres.bin / "psql", "-Xq", postgres.url], stdin=subprocess.PIPE, text=True)
    print("" if os.environ.get("CONTROL") else "BEGIN; INSERT INTO rule VALUES (0);", file=other.stdin, flush=True)
    wait_for(lambda: os.environ.get("CONTROL") or postgres.sql("SELECT 1 FROM pg_stat_activity WHERE state = 'idle in transaction' AND backend_xid IS NOT NULL"), 60)
    with Feed(cluster, postgres) as feed:
        wait_for(lambda: postgres.sql("SELECT 1 FROM pg_replication_slots"), 60) or unclear("the feed did not start: " + feed.log())
        wait_for(lambda: os.environ.get("CONTROL") or postgres.sql("SELECT 1 FROM pg_locks WHERE NOT granted"), 60)
        time.sleep(1)
        ports = ",".join(str(port) for port, in postgres.sql("SELECT client_port FROM pg_stat_activity WHERE client_port > 0 AND application_name <> 'psql'"))
        rules = f"table inet cut {{ chain in {{ type filter hook input priority 0; tcp sport {{ {ports} }} drop; tcp dport {{ {ports} }} drop; }}; }}"
        subprocess.run(["nft", "-f", "-"], check=True, text=True, input=rules)
        began = time.time()
        other.communicate()
        postgres.sql("INSERT INTO rule VALUES (1)")
        wait_for(lambda: "connecting to Postgres again" in feed.log(), int(os.environ.get("WAIT", 90)), 1) or broken(f"after {time.time() - began:.0f} s it has not noticed")
        holds(f"it connected again after {time.time() - began:.0f} s")
