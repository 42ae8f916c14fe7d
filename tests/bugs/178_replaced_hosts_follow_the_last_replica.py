"""Log servers move among the hosts. Then two hosts of the registry are lost, and replaced by their own commands. The third has all the data.
With a third argument, `control`, the two have the log servers that they had at first."""
from kit import *

SHUFFLE = "control" not in sys.argv
FILES = {"s.dl": ".decl item(key: number)\n", "network.toml": '[sources.s]\nschema = "s.dl"\n[views.item]\nfrom = ["s.item"]\npublic = true\n'}
url = lambda host: f"http://127.0.0.{host}:{PORT}"
places = lambda: sorted((node["name"], node["host"]) for node in c.nodes("log"))

def is_settled():
    status, report = c.once("operator", "GET", "/v1/status", timeout=2)
    return status == 200 and sum(it["name"].startswith("log-") and it["health"] == "healthy" for it in report["nodes"]) == 3

def outlast(host):
    wait_for(is_settled, 60) or unclear("the log servers do not catch up")
    c.crash(host)
    wait_for(lambda: len(places()) == 3, 90) or unclear("a log server has not moved")
    wait_for(is_settled, 60) or unclear("the log servers do not catch up")
    print(places(), flush=True)

with Cluster(FILES, "--move-after", "2s", "--shards", 1, "--gateways", 3, hosts=3) as c:
    c.write("s", insert={"item": [[1]]})
    c.launch(4, "--move-after", "2s", join=True)
    wait_for(lambda: (c.data(4) / "nodes.json").exists(), 60) or unclear("a host has not joined")
    if SHUFFLE:
        outlast(2)
        c.launch(2), wait_for(lambda: not c.nodes("log", 2), 30), time.sleep(3)
        outlast(3)
        c.launch(3), wait_for(lambda: not c.nodes("log", 3), 30), time.sleep(3)
    outlast(1)
    c.write("s", insert={"item": [[2]]})
    time.sleep(2)
    c.crash(2, 3)
    for host in 2, 3:
        shutil.rmtree(c.data(host)), c.launch(host)
    written = c.call("source:s", "POST", "/v1/sources/s/transactions", {"insert": {"item": [[3]]}}, url=url(2), timeout=5, patience=60)
    print(places())
    holds("the hosts rejoin") if written[0] == 200 and written[1]["position"] == 3 else broken(f"a write gets {written}")
