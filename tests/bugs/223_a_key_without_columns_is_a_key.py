"""A relation whose key has no columns has one row. A `write` that equals one from an outage is not taken for its retry once that row was replaced.

With CONTROL=1 the relation has a constant column as its key.
"""
from feedkit import *

cutwater = python_client()
CONTROL = os.environ.get("CONTROL")
FILES = {"network.toml": f'[sources.db]\nschema = "db.dl"\nkeys.firewall = {json.dumps(["id"] if CONTROL else [])}\n', "db.dl": ".decl firewall(id: number, mode: symbol)"}
with Cluster(FILES | {"firewall.csv": "0,first\n0,last\n"}) as cluster:
    proxy, faults = Proxy(PORT + 91, cluster.urls()[0]), []
    with cutwater.Client(proxy.url, cluster.token("source:db"), timeout=1) as client:
        producer = client.producer("db")
        set_mode = lambda mode: producer.write(insert={"firewall": [(0, mode)]})
        proxy.mode = "drop"
        with contextlib.suppress(cutwater.Unavailable):
            unclear(f"there was no outage: {set_mode('closed')}")
        proxy.mode = "pass"
        wait_for(lambda: logged(cluster), 30) or unclear("the first write has not come")
        positions = [set_mode("open"), set_mode("closed")]
    if (found := settled(cluster, "firewall")) != [(0, "closed")]:
        faults.append(f"`open` and then `closed` were confirmed at {positions}, and the relation has {found}")
    loaded = cluster.cli("write", "db", "--file", cluster.folder / "firewall.csv")
    if settled(cluster, "firewall") != [(0, "last")]:
        faults.append(f"the last row of a file does not count: {loaded.stderr}")
    broken("; ".join(faults)) if faults else holds("the last write stands")
