"""The first three hosts die in turn, and their log servers move. They come back by their own commands while the later hosts cannot call them: the first with
its disk, the others with new ones. They must take no write, and rejoin once they are called. Then they come back so again, and the operator trusts the old
disk. That makes a second cluster, which must stop once it is called."""
from kit import *

FILES = {"s.dl": ".decl item(key: number)\n", "network.toml": '[sources.s]\nschema = "s.dl"\n[views.item]\nfrom = ["s.item"]\npublic = true\n'}
FIRST, JOINED = (1, 2, 3), (4, 5, 6)
url = lambda host: f"http://127.0.0.{host}:{PORT}"


def is_settled():
    status, report = c.once("operator", "GET", "/v1/status", timeout=2)
    return status == 200 and sum(it["name"].startswith("log-") and it["health"] == "healthy" for it in report["nodes"]) == 3


def write(key, host, patience=60):
    return c.call("source:s", "POST", "/v1/sources/s/transactions", {"insert": {"item": [[key]]}}, url=url(host), timeout=3, patience=patience)[0]


def come_back_uncalled():
    signal_callers(signal.SIGSTOP)
    for host in FIRST:
        shutil.rmtree(c.data(host))
    subprocess.run(["cp", "-a", c.folder / "old", c.data(1)], check=True)
    for host in FIRST:
        c.launch(host)


def signal_callers(number):
    for host in JOINED:
        c.ups[host].send_signal(number)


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

    subprocess.run(["cp", "-a", c.data(1), c.folder / "old"], check=True)

    come_back_uncalled()
    waits = lambda: "folder is empty" in c.log(2)
    wait_for(lambda: waits() or write(99, 1, 0) == 200 and broken("a second cluster acknowledges a write"), 60) or unclear("host 2 says nothing")
    signal_callers(signal.SIGCONT)
    for host in FIRST:
        status, answer = c.call("tenant:t", "GET", "/v1/queries/q/answer", url=url(host), timeout=2)
        if status != 200 or sorted(answer["rows"]) != [[1], [2], [3]]:
            broken(f"once it is called, host {host} answers {status}: {answer}")

    c.crash(*FIRST)
    come_back_uncalled()
    c.cli("trust-disk", "log-0", "--data", c.data(1), "--yes").returncode == 0 or unclear("the disk is not trusted")
    write(99, 1) == 200 or broken("the trusted disk does not refill the others")
    signal_callers(signal.SIGCONT)
    wait_for(lambda: c.ups[2].poll() and c.ups[3].poll(), 30) or broken(f"a second cluster runs beside the first, and a write gets {write(98, 1, 0)}")
    "were refilled" in c.log(2) or unclear("host 2 has ended for another reason")
    write(98, 1, 0) != 200 or broken("the host with the old disk still takes writes")
    holds("they rejoin, and a second cluster stops")
