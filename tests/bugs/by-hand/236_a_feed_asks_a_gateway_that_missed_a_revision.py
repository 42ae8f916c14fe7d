"""A feed of "every relation" feeds every relation, also if the gateway that it asks first has missed the revision that added one (bug 93).
One host is cut off from the others, though not from clients. A relation is added, and the feed is started with `--resnapshot`, as a new table needs.
With a third argument, `control`, the feed asks another gateway first. It needs nft, and a network namespace of its own."""
from feedkit import *

url = lambda host: f"http://127.0.0.{host}:{PORT}"
GROUP = 4242  # That of the third host's processes, whose links come from the same address as the others'.
CUT_OFF = f"""table inet t {{ chain c {{ type filter hook output priority 0; tcp dport {PORT} accept; tcp sport {PORT} accept;
meta skgid {GROUP} ip daddr != 127.0.0.3 drop; meta skgid != {GROUP} ip daddr 127.0.0.3 drop; }}; }}"""


class Hosts(Cluster):
    def launch(self, host=1):
        os.setgid(GROUP if host == 3 else 0), super().launch(host), os.setgid(0)


with Postgres() as postgres, Hosts(network("rule(id: number)"), "--shards", 1, hosts=3) as c:
    postgres.sql("CREATE TABLE rule (id int PRIMARY KEY); CREATE TABLE blocked (id int PRIMARY KEY); INSERT INTO blocked VALUES (7)")
    c.write("db"), time.sleep(5)
    subprocess.run(["nft", CUT_OFF], check=True)
    c.define(network("rule(id: number)", "blocked(id: number)"))
    applied = wait_for(lambda: c.cli("apply", c.folder / "network.toml", "--url", f"{url(1)},{url(2)}").returncode == 0, 60, 1)
    applied or unclear("the network was not applied")
    listed = c.once("source:db", "GET", "/v1/sources/db/relations", url=url(3))
    order = (1, 2, 3) if "control" in sys.argv else (3, 1, 2)
    with Feed(c, postgres, "--resnapshot", "--url", ",".join(map(url, order))) as feed:
        feed.await_stream()
        subprocess.run(["nft", "delete table inet t"], check=True)
        postgres.sql("INSERT INTO rule VALUES (1); INSERT INTO blocked VALUES (1)")
        wait_for(lambda: rows(c, "rule"), 60) or unclear("the transaction has not come: " + feed.log())
        if (blocked := rows(c, "blocked")) != [(1,), (7,)]:
            broken(f"a cut has half of a transaction: `rule` has its row, and `blocked` has {blocked}. The cut-off gateway listed {listed}. The feed says {feed.log()!r}")
        holds(f"both relations are fed; the cut-off gateway listed {listed}")
