"""The cut log has hosts of its own. One host of a source's log is frozen while a relation is added, so its server has had its catalog confirmed. The cut log's hosts
go down, and that host wakes, and comes to lead. The gateways with the present catalog must go on taking writes."""
from kit import *

NETWORK = '[sources.s]\nschema = "{0}.dl"\n[views.v]\nfrom = ["s.item"]\npublic = true\n'
FILES = {"network.toml": NETWORK.format("first"), "first.dl": ".decl item(n: number)\n",
         "next.toml": NETWORK.format("next"), "next.dl": ".decl item(n: number)\n.decl more(n: number)\n"}
GATEWAY = f"http://127.0.0.6:{PORT}"


def writes():
    return c.once("source:s", "POST", "/v1/sources/s/transactions", {"insert": {"more": [[1]]}}, url=GATEWAY, timeout=2)[0] == 200


def signal_host(host, number):
    for pid in [c.ups[host].pid, *(node["pid"] for node in c.nodes(host=host))]:
        os.kill(pid, number)


with Cluster(FILES, "--move-after", "5m", "--log-servers", 6, "--gateways", 6, "--shards", 1, hosts=6) as c:
    {node["host"][-1] for node in c.nodes("log") if node["sources"]} == {*"456"} or unclear("another layout")
    c.urls = lambda: [GATEWAY]
    c.write("s")
    time.sleep(2)  # Nothing shows that the registry has confirmed a catalog. If it has not, this passes for the wrong reason.
    signal_host(4, signal.SIGSTOP)
    c.cli("apply", c.folder / "next.toml").returncode == 0 or unclear("not applied")
    wait_for(writes, 60) or unclear("the revision has not come")
    c.crash(1, 2, 3)
    before = c.log(4).count("is elected leader")
    signal_host(4, signal.SIGCONT)
    wait_for(lambda: c.log(4).count("is elected leader") > before, 90) or unclear("the host has not come to lead")
    gateway = c.nodes("gateway", 6)[0]
    c.signal(gateway["name"])  # A frozen host keeps its links, which a partition would have ended.
    wait_for(lambda: c.node(gateway["name"])["pid"] != gateway["pid"], 30) or unclear("the gateway has not restarted")
    wait_for(writes, 20) or broken("a gateway with the present catalog takes no write")
    holds("the source takes writes")
