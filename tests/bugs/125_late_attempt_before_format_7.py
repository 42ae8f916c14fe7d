"""interface.md: "Once a PUT or DELETE of a query has been answered, every gateway honours it", while nodes are partitioned.
The cluster is held to format 6, as during an upgrade. One gateway's host is cut off for about 3 s. `cutwater query remove` gives up on it and succeeds at another, and `query add` then registers that name
anew. When the link heals, the first attempt must not delete the new query. Nor may a late `add` bring a removed one back. It needs root, ip and nft."""
import ctypes
from kit import *

HOSTS = [f"10.234.0.{n}" for n in (1, 2, 3)]


def namespace():
    if ctypes.CDLL(None).unshare(0x40000000):
        unclear("it needs root, for network namespaces")
    return os.open("/proc/thread-self/ns/net", os.O_RDONLY)


spaces = {name: namespace() for name in [*HOSTS, "hub"]}  # This process stays in the last.
within = lambda name, *command: ["nsenter", f"--net=/proc/{os.getpid()}/fd/{spaces[name]}", *map(str, command)]
feed = lambda name, text, *command: subprocess.run(within(name, *command, "-"), input=text, text=True, check=True)
feed("hub", "link set lo up\nlink add hub type bridge\naddr add 10.234.0.254/24 dev hub\nlink set hub up\n", "ip", "-batch")
for n, host in enumerate(HOSTS):
    feed("hub", f"link add h{n} type veth peer name eth0 netns /proc/{os.getpid()}/fd/{spaces[host]}\nlink set h{n} master hub up\n", "ip", "-batch")
    feed(host, f"link set lo up\naddr add {host}/24 dev eth0\nlink set eth0 up\n", "ip", "-batch")


def deafen(host, *senders):
    rules = "".join(f"ip saddr {sender} drop; " for sender in senders)
    feed(host, f"flush ruleset\ntable ip t {{ chain i {{ type filter hook input priority 0; {rules}}}; }}\n", "nft", "-f")


class Hosts(Cluster):
    def launch(self, host=1):
        command = within(HOSTS[host - 1], self.binary, "up", self.folder / "network.toml", "--port", self.port, "--hosts", ",".join(HOSTS),
                         "--host", HOSTS[host - 1], "--data", self.data(host), "--secret-file", self.folder / "secret", "--max-format", 6)
        with open(self.folder / f"up-{host}.log", "a") as log:
            self.ups[host] = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)


FILES = {"network.toml": '[sources.a]\nschema = "a.dl"\n[views.s]\nfrom = "a.s"\npublic = true\n', "a.dl": ".decl s(x: number)\n"}
OLD, NEW = (f".decl a(x: number) .output a a(x) :- s(x), x > {n}." for n in (0, 1))
with Hosts(FILES, hosts=3) as c:
    if not wait_for(lambda: len(c.urls()) == 3 and all(c.once(None, "GET", "/readyz", url=url)[0] == 200 for url in c.urls()), 60):
        unclear("the gateways are not ready")
    urls, found = c.urls(), []
    for first, second, must_exist in [(["remove"], ["add", "--rules", NEW], True), (["add", "--rules", NEW], ["remove"], False)]:
        for n, host in enumerate(HOSTS):  # Whichever of them does not lead the registry shows it.
            name, others = f"q{n}-{first[0]}", urls[n + 1:] + urls[:n]
            must_exist and c.register("t", name, OLD)
            for other in set(HOSTS) - {host}:
                deafen(other, host)
            results = [c.cli("query", words[0], name, *words[1:], "--tenant", "t", "--url", ",".join(gateways))
                       for words, gateways in [(first, [urls[n], *others]), (second, others)]]
            exists = lambda: name in [query["name"] for query in c.call("tenant:t", "GET", "/v1/queries", url=others[0])[1]]
            before = exists()
            for other in HOSTS:
                deafen(other)
            if any(result.returncode for result in results) or before != must_exist:
                unclear(f"the commands did not work: {results}")
            if wait_for(lambda: exists() != must_exist, 8):
                found.append(f"`query {first[0]} {name}` and then `query {second[0]} {name}` both succeeded; after the partition the query is "
                             + ("gone" if must_exist else "back"))
                time.sleep(3)
                break
    broken("; and ".join(found)) if found else holds("no late attempt undid a later request")
