"""backups.md: "To replace a host later, ... restore the same backup on it: it sets that aside, and catches up like an empty disk."
MODE=one (default): both other log servers have moved, and the first host is replaced so. It must find its cluster.
MODE=all: all log servers have left the first hosts, which keep their gateways and are replaced so while the cluster runs and calls them.
They must not found a second cluster. CONTROL=1 replaces by --join instead."""
from kit import *

FILES = {"s.dl": ".decl item(n: number)\n", "network.toml": '[sources.s]\nschema = "s.dl"\n[views.items]\nfrom = "s.item"\npublic = true\n'}
ALL, CONTROL = os.environ.get("MODE") == "all", os.environ.get("CONTROL")
QUICK = ("--move-after", "4s") if ALL else ()


def url(host):
    return (c.nodes("gateway", host) or c.nodes("gateway"))[0]["url"]


def restore(*hosts):
    for host in hosts:
        shutil.rmtree(c.data(host))
        assert c.cli("restore", c.folder / "backup", "--data", c.data(host)).returncode == 0
    for host in hosts:
        c.launch(host)


def join(host):
    c.launch(host, *QUICK, join=True)
    assert wait_for(lambda: (c.data(host) / "nodes.json").exists(), 30)
    time.sleep(2)


def drain(host):
    assert c.cli("drain", f"127.0.0.{host}").returncode == 0
    c.stop(host)


def answer(host):
    status, body = c.call("tenant:t", "GET", "/v1/queries/q/answer", url=url(host), patience=30, timeout=5)
    return sorted(body["rows"]) if status == 200 else None


with Cluster(FILES, *QUICK, *(("--gateways", 4) if ALL else ()), hosts=4 if ALL else 3) as c:
    c.register("t", "q", ".decl answer(n: number)\n.output answer\nanswer(n) :- items(n).\n")
    c.write("s", producer="p", seq=1, insert={"item": [[1]]})
    assert c.cli("backup", c.folder / "backup").returncode == 0
    first = list(c.ups)
    c.stop()
    restore(*first)
    time.sleep(2)
    c.write("s", producer="p", seq=2, insert={"item": [[2]]})
    replaced = [1, 2, 3] if ALL else [1]
    if ALL:
        join(5), join(6)
        # The first three go down in turn, each for long enough that its log server leaves.
        for host in replaced:
            c.crash(host)
            assert wait_for(lambda: len(c.nodes("log")) == 3, 90)
            time.sleep(4)
    else:
        join(4), drain(2), join(5), drain(3)
        c.crash(1)
    if CONTROL:
        for host in replaced:
            shutil.rmtree(c.data(host))
            join(host)
    else:
        restore(*replaced)
    time.sleep(15)
    rows = answer(1)
    if rows is None:
        broken("the replaced host has not found its cluster: " + c.log(1).splitlines()[-1])
    if rows != [[1], [2]]:
        written = c.call("source:s", "POST", "/v1/sources/s/transactions", {"producer": "o", "seq": 1, "insert": {"item": [[3]]}}, url=url(1))
        time.sleep(15)
        broken(f"the replaced host answers {rows}, and a write gets {written}. Later it has {answer(1)}, and host 4 has {answer(4)}")
    holds("the replaced hosts are of their cluster")
