"""The cut log has hosts of its own. One host of a source's log is down while an old revision is collected. The cut log's hosts go down, and that host returns.
The source has all three replicas, so every gateway that runs must go on taking its writes."""
from kit import *


def files(k):
    return {"s.dl": ".decl item(n: number)\n", "p.dl": f".decl a, out(n: number)\n.input a\n.output out\nout(n + {k}) :- a(n).\n",
            "network.toml": '[sources.s]\nschema = "s.dl"\n[programs.p]\nrules = "p.dl"\ninputs.a = "s.item"\n[views.v]\nfrom = "p.out"\npublic = true\n'}


def writes():
    write = lambda host: c.call("source:s", "POST", "/v1/sources/s/transactions", {"insert": {"item": [[1]]}}, url=f"http://127.0.0.{host}:{PORT}", timeout=4, patience=5)[0]
    return {host: write(host) for host in (4, 5, 6)}


with Cluster(files(0), "--retention", "4s", "--log-servers", 6, "--gateways", 6, hosts=6) as c:
    {node["host"][-1] for node in c.nodes("log") if node["sources"]} == {*"456"} or unclear("another layout")
    c.define(files(1))
    c.cli("apply", c.folder / "network.toml").returncode == 0 or unclear("not applied")
    is_collected = lambda: not any(node["name"] in ("p-0", "p-1") for node in c.nodes())
    c.crash(4)
    wait_for(is_collected, 40) or unclear("the revision is not collected")
    c.write("s"), time.sleep(1)
    c.crash(1, 2, 3)
    c.launch(4)
    time.sleep(4)
    outcomes = [writes() for _ in range(2)]
    if any(status != 200 for outcome in outcomes for status in outcome.values()):
        broken(f"by the gateway's host, writes get {outcomes}")
    holds("every gateway takes writes")
