"""A cluster begins on three hosts, and three more join. The first three die in turn, and their log servers move. They are replaced by empty
machines with the same commands: first one that cannot found a cluster, and then all at once. Each must rejoin. Last, they are replaced
while the others are paused, and so found a cluster. That must stop once the others return."""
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


def expect_the_row(host):
    url = f"http://127.0.0.{host}:{PORT}"
    status, answer = c.call("tenant:t", "GET", "/v1/queries/q/answer", url=url, timeout=5, patience=40)
    if status != 200 or answer["rows"] != [[1]]:
        broken(f"the replacement of host {host} answers {status}: {answer}")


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

    c.launch(2)
    expect_the_row(2)
    wait_for(is_settled, 60) or unclear("the log servers do not catch up")
    lose(2)
    for host in FIRST:
        c.launch(host)
    for host in FIRST:
        expect_the_row(host)

    assert not any(c.nodes("log", host) for host in FIRST)
    for host in JOINED:
        c.ups[host].send_signal(signal.SIGSTOP)
    lose(*FIRST)
    for host in FIRST:
        c.launch(host)
    wait_for(lambda: list(c.data(1).glob("nodes/log-*/cluster-*")), 60) or unclear("no second cluster was founded")
    for host in JOINED:
        c.ups[host].send_signal(signal.SIGCONT)
    wait_for(lambda: "belongs to cluster" in c.log(1) and c.ups[1].poll(), 40) or broken("a second cluster runs beside the first")
    holds("the replacements rejoin, and a second cluster stops")
