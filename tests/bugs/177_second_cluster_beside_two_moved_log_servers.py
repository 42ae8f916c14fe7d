"""Two log servers move. In an outage the third loses its disk, and the first hosts form a second cluster from the first one's old disk, which the operator trusts
in error. That gets ahead in its logs and its catalog. When the later hosts start, both refilled hosts must stop, and the first cluster must keep its writes."""
from kit import *

FILES = {"s.dl": ".decl item(key: number)\n", "network.toml": '[sources.s]\nschema = "s.dl"\n[views.item]\nfrom = ["s.item"]\npublic = true\n'}
FIRST, JOINED = (1, 2, 3), (4, 5)


def is_settled():
    status, report = c.once("operator", "GET", "/v1/status", timeout=2)
    return status == 200 and sum(it["name"].startswith("log-") and it["health"] == "healthy" for it in report["nodes"]) == 3


def write(key, patience=60):
    return c.call("source:s", "POST", "/v1/sources/s/transactions", {"insert": {"item": [[key]]}}, timeout=3, patience=patience)[0]


def write_after_move(count):
    wait_for(lambda: sum(len(c.nodes("log", it)) for it in JOINED) == count and is_settled(), 90) or unclear("a log server has not moved")
    write(count) == 200 or unclear("no write is taken")


def catalog_version(host):
    return max((int(text.split()[0]) for text in c.log(host).split("has a new catalog version=")[1:]), default=0)


with Cluster(FILES, "--move-after", "2s", "--shards", 1, "--gateways", 3, hosts=3) as c:
    c.urls = lambda: [f"http://127.0.0.3:{PORT}"]
    c.register("t", "q", ".decl q(key: number)\n.output q\nq(k) :- item(k).")
    wait_for(is_settled, 60) or unclear("the log servers are not healthy")
    c.crash(1)
    for host in JOINED:
        c.launch(host, "--move-after", "2s", join=True)
    wait_for(lambda: all((c.data(host) / "nodes.json").exists() for host in JOINED), 60) or unclear("a host has not joined")
    write_after_move(1)
    c.crash(2)
    write_after_move(2)
    wait_for(is_settled, 60) or unclear("the log servers do not catch up")

    c.crash(3, *JOINED)
    for host in 2, 3:
        shutil.rmtree(c.data(host)), (c.folder / f"up-{host}.log").unlink()
    for host in FIRST:
        c.launch(host)
    wait_for(lambda: c.nodes("log", 2) and c.nodes("log", 3), 60) or unclear("the empty hosts do not start")
    c.cli("trust-disk", "log-0", "--data", c.data(1), "--yes").returncode == 0 or unclear("the disk is not trusted")
    write(99) == 200 or unclear("there is no second cluster")
    network = FILES["network.toml"]
    while catalog_version(3) <= max(map(catalog_version, JOINED)):
        network += f'[sources.s{len(network)}]\nschema = "s.dl"\n'
        c.define({"next.toml": network})
        c.cli("apply", c.folder / "next.toml").returncode == 0 or unclear("the second cluster is not revised")

    for host in JOINED:
        c.launch(host, join=True)
    wait_for(lambda: c.ups[2].poll() and c.ups[3].poll(), 30) or broken("a refilled host goes on beside the first cluster")
    "were refilled" in c.log(3) or unclear("host 3 has ended for another reason")
    c.crash(*FIRST)
    for host in FIRST:
        shutil.rmtree(c.data(host)), c.launch(host)
    status, answer = c.call("tenant:t", "GET", "/v1/queries/q/answer", timeout=5)
    if status != 200 or sorted(answer["rows"]) != [[1], [2]]:
        broken(f"the first cluster has acknowledged [1] and [2], and answers {status}: {answer}")
    holds("the first cluster keeps its writes")
