"""The first three hosts die in turn, and their log servers move. Later the three machines come back by their own commands: the first with its disk, the others with new ones.
They must rejoin. Third argument: the hosts that get a new disk (default 23); fourth: those that come back (default 123)."""
from kit import *

EMPTY, BACK = ([*map(int, (sys.argv[3:] + [None, None])[n] or default)] for n, default in enumerate(("23", "123")))
FILES = {"s.dl": ".decl item(key: number)\n", "network.toml": '[sources.s]\nschema = "s.dl"\n[views.item]\nfrom = ["s.item"]\npublic = true\n'}
FIRST, JOINED = (1, 2, 3), (4, 5, 6)
url = lambda host: f"http://127.0.0.{host}:{PORT}"


def is_settled():
    status, report = c.once("operator", "GET", "/v1/status", timeout=2)
    return status == 200 and sum(it["name"].startswith("log-") and it["health"] == "healthy" for it in report["nodes"]) == 3


def write(key, host):
    return c.call("source:s", "POST", "/v1/sources/s/transactions", {"insert": {"item": [[key]]}}, url=url(host), timeout=5, patience=30)


with Cluster(FILES, "--move-after", "2s", "--shards", 1, "--gateways", 3, hosts=3) as c:
    c.write("s", insert={"item": [[1]]})
    c.register("t", "q", ".decl q(key: number)\n.output q\nq(k) :- item(k).")
    for host in JOINED:
        c.launch(host, "--move-after", "2s", join=True)
    wait_for(lambda: all((c.data(host) / "nodes.json").exists() for host in JOINED), 60) or unclear("a host has not joined")
    for host in FIRST:
        wait_for(is_settled, 60) or unclear("the log servers do not catch up")
        print("confirmed", 10 + host, write(10 + host, 3))
        c.crash(host)
        wait_for(lambda: sum(len(c.nodes("log", it)) for it in JOINED) == host, 60) or unclear("a log server has not moved")
    time.sleep(4)
    for host in set(EMPTY) & set(FIRST):
        shutil.rmtree(c.data(host))
    for host in BACK:
        c.launch(host)
    time.sleep(20)
    print("log servers run on", [(node["name"], node["host"]) for node in c.nodes("log")])
    written = write(99, BACK[0])
    time.sleep(1)
    status, answer = c.call("tenant:t", "GET", "/v1/queries/q/answer", url=url(BACK[0]), timeout=5, patience=10)
    if status != 200 or sorted(answer["rows"]) != [[1], [11], [12], [13], [99]]:
        broken(f"a write gets {written}, and the answer is {status}: {answer}")
    holds("the hosts rejoin")
