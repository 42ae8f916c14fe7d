"""hosts.md: a host that has joined is started again by the same command, "goes by its folder, and needs no gateway". The gateways that its command
names hang, while their ports still take connections. CONTROL=1 leaves them running."""
from kit import *

with Cluster({"s.dl": ".decl n(n: number)\n", "network.toml": '[sources.s]\nschema = "s.dl"\n'}, hosts=3) as c:
    listing = c.data(4) / "nodes.json"
    assert wait_for(lambda: len(c.urls()) == 3, 60)
    c.launch(4, join=True)
    assert wait_for(listing.exists, 60)
    c.crash(4)
    listing.unlink()
    for node in [] if os.environ.get("CONTROL") else c.nodes("gateway"):
        c.signal(node["name"], signal.SIGSTOP)
    began = time.time()
    c.launch(4, join=True)
    verdict = holds if wait_for(listing.exists, 20) else broken
    verdict(f"after {time.time() - began:.0f} s the host has {'' if listing.exists() else 'not '}started")
