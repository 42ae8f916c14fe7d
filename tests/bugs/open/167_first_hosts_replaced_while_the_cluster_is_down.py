"""All three first hosts are replaced by their own commands while the cluster, which has moved to three others, is down. Nothing tells that
from a first start, so they found a second cluster, which answers without the acknowledged row."""
from kit import *

FILES = {"s.dl": ".decl item(key: number)\n", "network.toml": '[sources.s]\nschema = "s.dl"\n[views.item]\nfrom = ["s.item"]\npublic = true\n'}
RULES = ".decl q(key: number)\n.output q\nq(k) :- item(k)."
FIRST, JOINED = (1, 2, 3), (4, 5, 6)


def lose(*hosts):
    c.crash(*hosts)
    for host in hosts:
        shutil.rmtree(c.data(host))


def is_settled():
    """Whether three log servers are healthy, by a gateway that is up."""
    status, report = c.once("operator", "GET", "/v1/status", timeout=2)
    return status == 200 and sum(it["name"].startswith("log-") and it["health"] == "healthy" for it in report["nodes"]) == 3


with Cluster(FILES, "--move-after", "2s", "--shards", 1, "--gateways", 3, hosts=3) as c:
    c.write("s", insert={"item": [[1]]})
    c.register("t", "q", RULES)
    for host in JOINED:
        c.launch(host, "--move-after", "2s", join=True)
    wait_for(lambda: all((c.data(host) / "nodes.json").exists() for host in JOINED), 60) or unclear("a host has not joined")
    for host in FIRST:
        wait_for(is_settled, 60) or unclear("the log servers do not catch up")
        lose(host)
        wait_for(lambda: len(c.nodes("log")) == 3, 60) or unclear("a log server has not moved")

    c.stop(*JOINED)
    for host in FIRST:
        c.launch(host)
    url = f"http://127.0.0.1:{PORT}"
    c.call("tenant:t", "PUT", "/v1/queries/q", RULES, url=url, timeout=5, patience=15)
    status, answer = c.once("tenant:t", "GET", "/v1/queries/q/answer", url=url, timeout=5)
    broken(f"a second cluster answers {answer}") if status == 200 and not answer["rows"] else holds("no cluster was founded")
