"""`cutwater write` with lines that have their own `producer`, whose name the gateway takes, and a `seq` that rises by more than 1. Nothing is restored,
so all must be written. With CONTROL=1 the names are plain."""
from feedkit import *

with Cluster(network("route(id: number)")) as cluster:
    said = {}
    for name in ["a", "b", "c"] if os.environ.get("CONTROL") else ["loader\n", "eu\tloader", "a/.."]:
        lines = "".join(json.dumps({"producer": name, "seq": seq, "insert": {"route": [[seq]]}}) + "\n" for seq in (10, 20))
        said[name] = cluster.cli("write", "db", input=lines).stderr
    (holds if len(logged(cluster)) == 6 else broken)(said)
