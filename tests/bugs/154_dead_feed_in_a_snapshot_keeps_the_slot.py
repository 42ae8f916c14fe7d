"""docs/feeds.md: "Kill it at any moment, and start it again on any machine"; a standby takes over. The feed's machine loses power during a snapshot, so
Postgres sees no FIN. The standby must take over as it does with CONTROL=1, where the power fails while the
feed streams. It needs nft, and a network namespace of its own."""
from feedkit import *

with Postgres("wal_sender_timeout=5s") as postgres, Cluster(network("rule(id: number, vm: symbol)", "note(id: number)")) as cluster:
    postgres.sql("CREATE TABLE rule (id int PRIMARY KEY, vm text); INSERT INTO rule SELECT i, repeat('x', 1000) FROM generate_series(1, 60000) i")
    with Feed(cluster, postgres, "--table", "rule") as first:
        is_held = lambda: cluster.call("operator", "GET", "/v1/sources/db/producers/feed")[1].get("continued")
        first.await_stream() if os.environ.get("CONTROL") else wait_for(is_held, 60, 0.005) or unclear("no snapshot was seen")
        first.process.send_signal(signal.SIGSTOP)
        ports = ",".join(str(port) for (port,) in postgres.sql("SELECT client_port FROM pg_stat_activity WHERE client_port > 0 AND pid <> pg_backend_pid()"))
        rules = f"table inet dead {{ chain in {{ type filter hook input priority 0; tcp sport {{{ports}}} drop; tcp dport {{{ports}}} drop; }}; }}"
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    with Feed(cluster, postgres, "--table", "rule") as second:
        began = time.time()
        if wait_for(lambda: "following Postgres" in second.log(), 180):
            holds(f"the other took over after {time.time() - began:.0f} s")
        ghosts = postgres.sql("SELECT backend_type, state FROM pg_stat_activity WHERE client_port > 0 AND backend_xmin IS NOT NULL AND pid <> pg_backend_pid()")
        broken(f"after 180 s the other feed says {second.log().strip()[-90:]!r}; the source is held: {is_held()}; Postgres keeps {ghosts}")
