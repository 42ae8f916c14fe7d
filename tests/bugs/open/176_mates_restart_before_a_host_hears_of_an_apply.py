"""Bug 176. The cut log has hosts of its own. One host of a source's log is cut off while a relation is added. The cut log's hosts go down, and the source's
other two log servers restart before that host is back. The gateways with the present catalog must go on taking writes. With CONTROL=1 those do not restart.
It needs nft, and a network namespace of its own."""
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


def cut_links(pid):
    """Or what is sent to a frozen process would wait for it in its sockets."""
    sockets = [line.split() for line in subprocess.check_output(["ss", "-Htnp"], text=True).splitlines() if f"pid={pid}," in line]
    ports = [[address.rpartition(":")[2] for address in it[3:5]] for it in sockets]
    pairs = ", ".join(f"{near} . {far}, {far} . {near}" for near, far in ports)
    subprocess.run(["nft", "-f", "-"], input=f"table inet cut {{ chain i {{ type filter hook input priority 0; tcp sport . tcp dport {{ {pairs} }} drop; }}; }}", text=True, check=True)


def restart(role, host):
    node = c.nodes(role, host)[0]
    c.signal(node["name"])
    wait_for(lambda: c.node(node["name"])["pid"] != node["pid"], 30) or unclear("a node has not restarted")


with Cluster(FILES, "--move-after", "5m", "--log-servers", 6, "--gateways", 6, "--shards", 1, hosts=6) as c:
    {node["host"][-1] for node in c.nodes("log") if node["sources"]} == {*"456"} or unclear("another layout")
    c.urls = lambda: [GATEWAY]
    c.write("s")
    time.sleep(2)  # Nothing shows that the registry has confirmed a catalog.
    signal_host(4, signal.SIGSTOP)
    cut_links(c.nodes("log", 4)[0]["pid"])
    c.cli("apply", c.folder / "next.toml").returncode == 0 or unclear("not applied")
    wait_for(writes, 60) or unclear("the revision has not come")
    c.crash(1, 2, 3)
    if not os.environ.get("CONTROL"):
        restart("log", 5), restart("log", 6)
    signal_host(4, signal.SIGCONT)
    time.sleep(8)
    restart("gateway", 6)
    wait_for(writes, 15) or broken("all three replicas are up, and a gateway with the present catalog takes no write")
    holds("the source takes writes")
