"""The first host is frozen, and its log server moves. So does the second's. In an outage the second and the third come back empty, and the first wakes, before
the later hosts start. It has seen just what the last replica of a live cluster has, so it refills the two, and they take writes until they are called."""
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


def signal_first(number):
    for pid in [c.ups[1].pid, *(node["pid"] for node in c.nodes(host=1))]:
        os.kill(pid, number)


with Cluster(FILES, "--move-after", "2s", "--shards", 1, "--gateways", 3, hosts=3) as c:
    c.urls = lambda: [f"http://127.0.0.3:{PORT}"]
    c.register("t", "q", ".decl q(key: number)\n.output q\nq(k) :- item(k).")
    wait_for(is_settled, 60) or unclear("the log servers are not healthy")
    signal_first(signal.SIGSTOP)
    time.sleep(14)  # Until its links have ended, so that no later catalog waits in them.
    for host in JOINED:
        c.launch(host, "--move-after", "2s", join=True)
    wait_for(lambda: all((c.data(host) / "nodes.json").exists() for host in JOINED), 60) or unclear("a host has not joined")
    write_after_move(1)
    c.crash(2)
    write_after_move(2)

    c.crash(3, *JOINED)
    for host in 2, 3:
        shutil.rmtree(c.data(host)), c.launch(host)
    signal_first(signal.SIGCONT)
    broken("a second cluster acknowledges a write") if write(99) == 200 else holds("no second cluster takes a write")
