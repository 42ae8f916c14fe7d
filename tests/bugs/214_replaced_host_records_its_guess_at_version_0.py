"""A host is replaced by its own command, whose network file has been kept up to date, and is the first to start after an outage. Its log server
must fetch its logs like any other, and the source must take writes."""
from kit import *

FIRST = {"s.dl": ".decl z(n: number)\n", "network.toml": '[sources.s]\nschema = "s.dl"\n'}
PRESENT = {"s.dl": ".decl y(n: number)\n.decl z(n: number)\n"}


def is_healthy():
    status, body = c.once("operator", "GET", "/v1/status", timeout=3)
    return status == 200 and all(node["health"] == "healthy" for node in body["nodes"])


def is_compacted():
    c.write("s", insert={"z": [[n] for n in range(2000)]})
    return all(any(Path(node["dir"]).glob("source-s.*.state")) for node in c.nodes("log"))


with Cluster(FIRST, "--retention", "1s", hosts=3) as c:
    c.define(PRESENT)
    assert c.cli("apply", c.folder / "network.toml").returncode == 0
    assert wait_for(is_compacted, 60), os.listdir(c.nodes("log")[0]["dir"])
    c.stop()
    shutil.rmtree(c.data(2))
    c.launch(2)
    wait_for(lambda: any(c.data(2).glob("nodes/log-*/source-relations")), 3)
    c.launch(1), c.launch(3)
    exits = lambda: [line for line in c.log(2).splitlines() if "has rows" in line]
    has_fetched = lambda: any(c.data(2).glob("nodes/log-*/source-s.*.state"))
    wait_for(lambda: exits() or has_fetched() and is_healthy(), 90) or unclear("the host has not caught up")
    c.write("s", insert={"y": [[1]]})
    broken(f"the log server says: {exits()[-1]}") if wait_for(exits, 2) else holds("the log server has caught up")
