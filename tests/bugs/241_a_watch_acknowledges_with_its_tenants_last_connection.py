"""Streams hold all of a tenant's `connections` for good, and one of them is of `cutwater watch --ack`. It must still acknowledge, and go on."""
from feedkit import *

FILES = {"db.dl": ".decl item(id: number)\n", "network.toml": '[sources.db]\nschema = "db.dl"\n[views.item]\nfrom = "db.item"\npublic = true\n[quotas.default]\nconnections = 1\n'}

with Cluster(FILES) as c:
    c.register("t", "q", ".decl a(id: number) .output a a(id) :- item(id).")
    proxy = Proxy(PORT + 91, c.urls()[-1])  # So it stays with one gateway, which has no other connection of that tenant.
    said = lambda: (c.folder / "said").read_text()
    command = [BINARY, "watch", "q", "--ack", "--tenant", "t", "--url", proxy.url]
    watch = subprocess.Popen(command, env=access(c), stdout=open(c.folder / "said", "w"), stderr=subprocess.STDOUT)
    try:
        wait_for(lambda: "snapshot" in said(), 60) or unclear("no snapshot: " + said())
        for row in (1, 2):
            c.write("db", insert={"item": [[row]]})
            wait_for(lambda: f"q({row})" in said(), 60) or broken(f"row {row} has not come: {said()}")
        (holds if said().count("q(1)") == 1 else broken)(said())
    finally:
        watch.kill()
