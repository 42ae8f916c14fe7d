"""A host is replaced by its own command, whose network file has been kept up to date. Later the cut log's folders are lost, and operations.md says:
"run `trust-disk` on one of their hosts ... The cluster also goes back to its first network". REPLACED=2 (default) or 123. CONTROL=1 replaces with the first file."""
from kit import *

FIRST = {"s.dl": ".decl z(n: number)\n", "network.toml": '[sources.s]\nschema = "s.dl"\n'}
PRESENT = {"s.dl": ".decl y(n: number)\n.decl z(n: number)\n"}
REPLACED = [*map(int, os.environ.get("REPLACED", "2"))]


def launch(host):
    c.define(PRESENT if host in REPLACED and not os.environ.get("CONTROL") else FIRST)
    c.launch(host)
    time.sleep(1)


def is_healthy():
    status, body = c.once("operator", "GET", "/v1/status", timeout=3)
    return status == 200 and all(node["health"] == "healthy" for node in body["nodes"])


with Cluster(FIRST, "--log-servers", 6, hosts=3) as c:
    c.write("s", insert={"z": [[1]]})
    c.define(PRESENT)
    assert c.cli("apply", c.folder / "network.toml").returncode == 0
    for host in REPLACED:
        c.crash(host)
        shutil.rmtree(c.data(host))
        launch(host)
        time.sleep(4)
        assert wait_for(is_healthy, 30)
    c.write("s", insert={"z": [[2]]})
    lost = [node for node in c.nodes("log") if not node["sources"]]
    c.stop()
    for node in lost:
        shutil.rmtree(node["dir"])
    for host in 1, 2, 3:
        launch(host)
    time.sleep(3)
    assert c.cli("trust-disk", "log-0", "--data", c.data(1), "--yes").returncode == 0
    time.sleep(15)
    written = c.call("source:s", "POST", "/v1/sources/s/transactions", {"producer": "p", "seq": 1}, patience=30, timeout=10)
    if written != (200, {"position": 3}) or not wait_for(is_healthy, 10):
        complaints = [line for line in c.log(1).splitlines() if "ERROR" in line or "a peer has another" in line]
        broken(f"a write gets {written}; host 1 says: {complaints[-1:]}")
    holds("the cluster serves again")
