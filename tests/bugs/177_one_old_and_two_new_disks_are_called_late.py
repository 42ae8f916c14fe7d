"""The first three hosts die in turn, and their log servers move. They come back by their own commands while the later hosts cannot call them: the first with
its disk, the others with new ones. Once they are called, they must stop being a second cluster, and all must be able to rejoin on empty folders."""
from kit import *

FILES = {"s.dl": ".decl item(key: number)\n", "network.toml": '[sources.s]\nschema = "s.dl"\n[views.item]\nfrom = ["s.item"]\npublic = true\n'}
FIRST, JOINED = (1, 2, 3), (4, 5, 6)
url = lambda host: f"http://127.0.0.{host}:{PORT}"


def is_settled():
    status, report = c.once("operator", "GET", "/v1/status", timeout=2)
    return status == 200 and sum(it["name"].startswith("log-") and it["health"] == "healthy" for it in report["nodes"]) == 3


def write(key, host, patience=60):
    return c.call("source:s", "POST", "/v1/sources/s/transactions", {"insert": {"item": [[key]]}}, url=url(host), timeout=3, patience=patience)[0]


with Cluster(FILES, "--move-after", "2s", "--shards", 1, "--gateways", 3, hosts=3) as c:
    c.register("t", "q", ".decl q(key: number)\n.output q\nq(k) :- item(k).")
    for host in JOINED:
        c.launch(host, "--move-after", "2s", join=True)
    wait_for(lambda: all((c.data(host) / "nodes.json").exists() for host in JOINED), 60) or unclear("a host has not joined")
    for host in FIRST:
        wait_for(is_settled, 60) or unclear("the log servers do not catch up")
        write(host, 3) == 200 or unclear("no write is taken")
        c.crash(host)
        wait_for(lambda: sum(len(c.nodes("log", it)) for it in JOINED) == host, 60) or unclear("a log server has not moved")
    wait_for(lambda: all(list(c.data(host).glob("nodes/log-*/cluster-*")) for host in JOINED), 60) or unclear("a log server has not joined")

    for host in JOINED:
        c.ups[host].send_signal(signal.SIGSTOP)
    shutil.rmtree(c.data(2)), shutil.rmtree(c.data(3))
    for host in FIRST:
        c.launch(host)
    write(99, 1) == 200 or unclear("no second cluster has formed")
    for host in JOINED:
        c.ups[host].send_signal(signal.SIGCONT)
    wait_for(lambda: c.ups[2].poll() and c.ups[3].poll(), 30) or broken(f"a second cluster runs beside the first, and a write gets {write(98, 1, 0)}")
    "refilled" in c.log(2) or unclear("host 2 has ended for another reason")
    write(98, 1, 0) != 200 or broken("the host with the old disk still takes writes")

    c.crash(*FIRST)
    for host in FIRST:
        shutil.rmtree(c.data(host)), c.launch(host)
    status, answer = c.call("tenant:t", "GET", "/v1/queries/q/answer", url=url(2), timeout=5)
    if status != 200 or sorted(answer["rows"]) != [[1], [2], [3]]:
        broken(f"on empty folders, the answer is {status}: {answer}")
    holds("the second cluster stops, and its hosts rejoin")
