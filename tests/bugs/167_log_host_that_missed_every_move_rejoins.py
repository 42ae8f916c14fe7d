"""The first three hosts die in turn, and their log servers move. The first returns on its folder, where it knows only the first places. It must rejoin."""
from kit import *

FILES = {"s.dl": ".decl item(key: number)\n", "network.toml": '[sources.s]\nschema = "s.dl"\n[views.item]\nfrom = ["s.item"]\npublic = true\n'}
RULES = ".decl q(key: number)\n.output q\nq(k) :- item(k)."
FIRST, JOINED = (1, 2, 3), (4, 5, 6)


def is_settled():
    """Whether three log servers are healthy, by a gateway that is up."""
    status, report = c.once("operator", "GET", "/v1/status", timeout=2)
    return status == 200 and sum(it["name"].startswith("log-") and it["health"] == "healthy" for it in report["nodes"]) == 3


def expect_the_row(host):
    url = f"http://127.0.0.{host}:{PORT}"
    status, answer = c.call("tenant:t", "GET", "/v1/queries/q/answer", url=url, timeout=5, patience=40)
    if status != 200 or answer["rows"] != [[1]]:
        broken(f"host {host} answers {status}: {answer}")


with Cluster(FILES, "--move-after", "2s", "--shards", 1, "--gateways", 3, hosts=3) as c:
    c.write("s", insert={"item": [[1]]})
    c.register("t", "q", RULES)
    for host in JOINED:
        c.launch(host, "--move-after", "2s", join=True)
    wait_for(lambda: all((c.data(host) / "nodes.json").exists() for host in JOINED), 60) or unclear("a host has not joined")
    for host in FIRST:
        wait_for(is_settled, 60) or unclear("the log servers do not catch up")
        c.crash(host)
        wait_for(lambda: sum(len(c.nodes("log", it)) for it in JOINED) == host, 60) or unclear("a log server has not moved")

    c.launch(1)
    expect_the_row(1)
    holds("the host rejoins")
