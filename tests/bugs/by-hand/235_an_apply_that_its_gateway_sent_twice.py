"""One `apply` may come into force once (bug 157), also if it is its gateway that sends it to the registry twice (bug 229).
The leader's reply is lost on its way to the gateway. A second operator sees the new network in force, and rolls back. Then the leader dies.
With a third argument, `control`, the reply is only late. It needs nft, and a network namespace of its own."""
from concurrent.futures import ThreadPoolExecutor

from kit import *

NETWORK = '[sources.s]\nschema = "s.dl"\n[views.v]\nfrom = "s.%s"\npublic = true\n'
PADDING = f"# {os.urandom(6000).hex()}\n"  # It tells the change from the gateway's other requests.
FILES = {"s.dl": ".decl good, bad(n: number)\n", "network.toml": NETWORK % "good", "bad.toml": NETWORK % "bad" + PADDING}
LOSE_REPLY = """table inet t {{ set lost {{ type inet_service; flags dynamic; }}; chain c {{ type filter hook input priority 0;
ip daddr {host} tcp dport {port} tcp sport {{ {links} }} meta length > 5000 add @lost {{ tcp sport }};
ip saddr {host} tcp sport {port} tcp dport @lost meta length > 52 drop; }}; }}"""
url = lambda host: f"http://127.0.0.{host}:{PORT}"
network = lambda: c.call("operator", "GET", "/v1/network", url=url(other))[1]

with Cluster(FILES, "--shards", 1, hosts=3) as c:
    c.write("s"), time.sleep(5)
    elected = sorted((line, host) for host in (1, 2, 3) for line in c.log(host).splitlines() if 'is elected leader log="registry"' in line)
    leader = elected[-1][1]
    via, other = sorted({1, 2, 3} - {leader})
    server, gateway = c.nodes("log", leader)[0], c.nodes("gateway", via)[0]
    links = subprocess.check_output(["ss", "-Htnp", "dst", f"{server['host']}:{server['port']}"], text=True).splitlines()
    ports = [line.split()[3].split(":")[-1] for line in links if f"pid={gateway['pid']}," in line] or unclear("the gateway has no link to the leader")
    subprocess.run(["nft", LOSE_REPLY.format(host=server["host"], port=server["port"], links=",".join(ports))], check=True)
    applying = ThreadPoolExecutor().submit(c.cli, "apply", c.folder / "bad.toml", "--url", url(via))
    wait_for(lambda: network()["revision"] == 2, 30, 0.02) or unclear("the network has not come into force")
    rollback = wait_for(lambda: c.cli("rollback", "--url", url(other)).stdout, 4) or unclear("no rollback: " + c.cli("rollback", "--url", url(other)).stderr)
    was_waiting = not applying.done()
    subprocess.run(["nft", "delete table inet t"], check=True) if "control" in sys.argv else c.signal(server["name"])
    said = applying.result().stderr.strip()
    was_waiting or unclear(f"`apply` had ended before the rollback: {said}")
    if "s.bad" in (now := network())["present"]["network"]:
        broken(f"after one `apply` and one `rollback` ({rollback.strip()}), the bad network is in force as revision {now['revision']}")
    holds(f"the rollback stands, and `apply` says {said!r}")
