"""docs/feeds.md: "Kill it at any moment, and start it again on any machine" (bug 154). The feed's machine loses power while Postgres makes its slot,
which waits for an open transaction. That ends 2 s later, and so Postgres has an answer that nobody acknowledges. Another feed must take over, as it does
with CONTROL=1, where the power fails once the answer has come. It needs nft, and a network namespace of its own."""
from feedkit import *

with Postgres("wal_sender_timeout=5s") as postgres, Cluster(network("rule(id: number, vm: symbol)", "note(id: number)")) as cluster:
    postgres.sql("CREATE TABLE rule (id int PRIMARY KEY, vm text); INSERT INTO rule VALUES (1, 'a')")
    busy = subprocess.Popen([postgres.bin / "psql", "-Xq", postgres.url + "?application_name=busy"], stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, text=True)
    print("BEGIN; SELECT txid_current();", file=busy.stdin, flush=True)
    wait_for(lambda: postgres.sql("SELECT 1 FROM pg_stat_activity WHERE application_name = 'busy' AND backend_xid IS NOT NULL"), 10)
    with Feed(cluster, postgres, "--table", "rule") as first:
        wait_for(lambda: postgres.sql("SELECT 1 FROM pg_stat_activity WHERE wait_event = 'transactionid'"), 30) or unclear("the slot did not wait")
        first.process.send_signal(signal.SIGSTOP)
        if os.environ.get("CONTROL"):
            busy.communicate("COMMIT;"), time.sleep(2)
        ports = ",".join(str(port) for (port,) in postgres.sql("SELECT client_port FROM pg_stat_activity WHERE client_port > 0 AND pid <> pg_backend_pid() AND application_name <> 'busy'"))
        rules = f"table inet dead {{ chain in {{ type filter hook input priority 0; tcp sport {{{ports}}} drop; tcp dport {{{ports}}} drop; }}; }}"
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    if not os.environ.get("CONTROL"):
        time.sleep(2), busy.communicate("COMMIT;")
    with Feed(cluster, postgres, "--table", "rule") as second:
        began, patience = time.time(), int(os.environ.get("PATIENCE", 120))
        if wait_for(lambda: "following Postgres" in second.log(), patience):
            holds(f"the other took over after {time.time() - began:.0f} s")
        ghosts = postgres.sql("SELECT backend_type, state FROM pg_stat_activity JOIN pg_locks USING (pid) WHERE locktype = 'advisory'")
        broken(f"after {patience} s the other feed says {second.log().strip()[-90:]!r}; the lock is with {ghosts}")
