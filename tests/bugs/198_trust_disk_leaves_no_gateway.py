"""A cluster has been revised. The hosts that had the gateways at the first start have been drained and are gone. The cut log's folders are lost, and `trust-disk` is run, as operations.md says.
The gateways go back to the hosts that are gone, so nothing can be asked of the cluster, not even a drain. CONTROL=1 drains only one of those hosts."""
from kit import *

FILES = {"s.dl": ".decl item(n: number)\n", "network.toml": '[sources.s]\nschema = "s.dl"\n'}
host_of = lambda node: int(node["host"].rpartition(".")[2])

with Cluster(FILES, "--log-servers", 6, hosts=4) as c:
    c.write("s", insert={"item": [[1]]})
    c.define({"second.toml": FILES["network.toml"] + '[views.items]\nfrom = "s.item"\n'})
    assert c.cli("apply", c.folder / "second.toml").returncode == 0
    leaving = [*map(host_of, c.nodes("gateway"))][:1 if os.environ.get("CONTROL") else None]
    for newcomer, host in enumerate(leaving, 5):
        c.launch(newcomer, join=True)
        time.sleep(3)
        assert c.cli("drain", f"127.0.0.{host}").returncode == 0
        c.stop(host)
    hosts, urls = list(c.ups), c.urls()
    commands = {host: up.args for host, up in c.ups.items()}
    lost = [node for node in c.nodes("log") if not node["sources"]]
    c.stop()
    for node in lost:
        shutil.rmtree(node["dir"])
    for host, command in commands.items():
        with open(c.folder / f"up-{host}.log", "a") as log:
            c.ups[host] = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
    time.sleep(4)
    assert c.cli("trust-disk", lost[0]["name"], "--data", c.data(host_of(lost[0])), "--yes").returncode == 0
    time.sleep(20)
    if not wait_for(c.urls, 80):
        broken(f"no gateway runs, where there were {urls}; the nodes are {[(node['name'], node['host']) for node in c.nodes()]}")
    written = c.call("source:s", "POST", "/v1/sources/s/transactions", {"producer": "p", "seq": 1}, patience=30, timeout=10)
    (holds if written == (200, {"position": 2}) else broken)(f"a write gets {written}, at {c.urls()}")
