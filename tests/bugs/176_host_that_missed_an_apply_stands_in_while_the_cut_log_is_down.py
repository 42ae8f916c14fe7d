"""The cut log has hosts of its own. One host of a source's log is down while a relation is added. The cut log's hosts go down, and that host returns, and comes
to lead. The gateways with the present catalog must go on taking writes, also while a mate is down, and after that has returned."""
from kit import *

NETWORK = '[sources.s]\nschema = "{0}.dl"\n[views.v]\nfrom = ["s.item"]\npublic = true\n'
FILES = {"network.toml": NETWORK.format("first"), "first.dl": ".decl item(n: number)\n",
         "next.toml": NETWORK.format("next"), "next.dl": ".decl item(n: number)\n.decl more(n: number)\n"}
GATEWAY = f"http://127.0.0.6:{PORT}"


def writes():
    return c.once("source:s", "POST", "/v1/sources/s/transactions", {"insert": {"more": [[1]]}}, url=GATEWAY, timeout=2)[0] == 200


def check(when):
    wait_for(writes, 20) or broken(f"{when}, a gateway with the present catalog takes no write")


with Cluster(FILES, "--move-after", "5m", "--log-servers", 6, "--gateways", 6, "--shards", 1, hosts=6) as c:
    {node["host"][-1] for node in c.nodes("log") if node["sources"]} == {*"456"} or unclear("another layout")
    c.write("s")
    c.crash(4)
    c.cli("apply", c.folder / "next.toml").returncode == 0 or unclear("not applied")
    wait_for(writes, 60) or unclear("the revision has not come")
    c.crash(1, 2, 3)
    before = c.log(4).count("is elected leader")
    c.launch(4)
    wait_for(lambda: c.log(4).count("is elected leader") > before, 60) or unclear("the host has not come to lead")
    check("once the host leads")
    c.crash(5)
    check("while a mate is down")
    c.launch(5)
    check("once the mate has returned")
    holds("the source took writes throughout")
