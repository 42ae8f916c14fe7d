"""operations.md: `trust-disk` ends the outage after one replica is gone for good. Here a log server has moved by a drain, and both that are left have restarted."""
from kit import *

FILES = {"s.dl": ".decl item(n: number)\n", "network.toml": '[sources.s]\nschema = "s.dl"\n'}

with Cluster(FILES, hosts=3) as c:
    c.write("s", producer="p", seq=1, insert={"item": [[1]]})
    c.launch(4, join=True)
    wait_for(lambda: (c.data(4) / "nodes.json").exists(), 60)
    if c.cli("drain", "127.0.0.2").returncode or not c.nodes("log", 4):
        unclear("no log server has moved to the new host")
    left = {host: c.nodes("log", host)[0]["name"] for host in (4, 1)}
    c.stop(2), c.crash(3)
    for name in left.values():
        c.signal(name)
    if c.cli("trust-disk", left[4], "--data", c.data(2), "--yes").returncode == 0:
        broken("it reports success on the host that the server has left")
    for host, name in left.items():
        if (trusted := c.cli("trust-disk", name, "--data", c.data(host), "--yes")).returncode:
            broken(trusted.stderr)
    written = c.call("source:s", "POST", "/v1/sources/s/transactions", {"producer": "p", "seq": 2}, patience=120)
    holds("the log goes on") if written[0] == 200 and written[1]["position"] == 2 else broken(f"a write gets {written}")
