"""The check of catalogs must not need the registry where two nodes have the same one. After an `apply`, the registry's servers are
paused, and a gateway restarts. It must take a write, as the source's servers are well."""
from kit import *

FILES = {"s.dl": ".decl item(n: number)\n", "network.toml": '[sources.s]\nschema = "s.dl"\n'}

with Cluster(FILES, "--log-servers", 6, "--gateways", 1, "--shards", 1) as c:
    c.define({"s.dl": ".decl item(n: number)\n.decl added(n: number)\n"})
    assert c.cli("apply", c.folder / "network.toml").returncode == 0
    c.write("s", insert={"added": [[1]]})
    for server in "log-0", "log-1", "log-2":
        c.signal(server, signal.SIGSTOP)
    c.signal("gateway-0")
    status, _ = c.call("source:s", "POST", "/v1/sources/s/transactions", {"insert": {"added": [[2]]}}, timeout=5)
    holds("the write was taken") if status == 200 else broken(f"the write gets {status}")
