"""feeds.md: when "the connection is lost", a Postgres feed "connects again, and goes on". Its connections are lost in silence, as when a NAT or a firewall forgets them, or the database's
address moves to another machine. New connections work, and Postgres has let the slot go. With CONTROL=1 they are reset. Run it in a network namespace of its own."""
from feedkit import *

with Postgres("wal_sender_timeout=10s") as postgres, Cluster(network("rule(id: number)")) as cluster:
    postgres.sql("CREATE TABLE rule (id int PRIMARY KEY)")
    with Feed(cluster, postgres) as feed:
        feed.await_stream()
        ports = ",".join(str(port) for port, in postgres.sql("SELECT client_port FROM pg_stat_activity WHERE client_port > 0 AND pid <> pg_backend_pid()"))
        verdict = "reject with tcp reset" if os.environ.get("CONTROL") else "drop"
        rules = f"table inet cut {{ chain in {{ type filter hook input priority 0; tcp flags rst accept; tcp sport {{ {ports} }} {verdict}; tcp dport {{ {ports} }} {verdict}; }}; }}"
        subprocess.run(["nft", "-f", "-"], check=True, text=True, input=rules)
        began = time.time()
        postgres.sql("INSERT INTO rule VALUES (1)")
        if wait_for(lambda: rows(cluster, "rule"), int(os.environ.get("WAIT", 150)), 1):
            holds(f"it went on after {time.time() - began:.0f} s")
        slot = postgres.sql("SELECT active FROM pg_replication_slots")
        broken(f"after {time.time() - began:.0f} s the row has not come, the slot is {slot}, and the feed's last word is: {feed.log().splitlines()[-1]}")
