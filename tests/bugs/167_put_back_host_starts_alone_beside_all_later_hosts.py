"""The first three hosts are put back to before their log servers moved, and acknowledge a write. They stop, all the later hosts start, and then one of the first.
It must not take that for having missed the moves, and join the later hosts, which lack the write."""
from kit import *

FILES = {"s.dl": ".decl item(key: number)\n", "network.toml": '[sources.s]\nschema = "s.dl"\n[views.item]\nfrom = ["s.item"]\npublic = true\n'}
FIRST, JOINED = (1, 2, 3), (4, 5, 6)


def is_settled():
    status, report = c.once("operator", "GET", "/v1/status", timeout=2)
    return status == 200 and sum(it["name"].startswith("log-") and it["health"] == "healthy" for it in report["nodes"]) == 3


with Cluster(FILES, "--move-after", "2s", "--shards", 1, "--gateways", 3, hosts=3) as c:
    c.write("s", insert={"item": [[1]]})
    c.register("t", "q", ".decl q(key: number)\n.output q\nq(k) :- item(k).")
    c.stop()
    for host in FIRST:
        subprocess.run(["cp", "-a", c.data(host), c.folder / f"copy-{host}"], check=True)
    c.start()
    for host in JOINED:
        c.launch(host, "--move-after", "2s", join=True)
    wait_for(lambda: all((c.data(host) / "nodes.json").exists() for host in JOINED), 60) or unclear("a host has not joined")
    for host in FIRST:
        wait_for(is_settled, 60) or unclear("the log servers do not catch up")
        c.crash(host), shutil.rmtree(c.data(host))
        wait_for(lambda: len(c.nodes("log")) == 3, 60) or unclear("a log server has not moved")
    time.sleep(3)
    c.stop()

    for host in FIRST:
        os.rename(c.folder / f"copy-{host}", c.data(host))
    c.start()
    c.write("s", insert={"item": [[2]]})
    urls = c.urls()
    c.urls = lambda: urls
    c.stop(*FIRST)
    for host in JOINED:
        c.launch(host, join=True)
    c.launch(1)
    status, answer = c.call("tenant:t", "GET", "/v1/queries/q/answer", url=f"http://127.0.0.1:{PORT}", timeout=5, patience=25)
    if status == 200 and [2] not in answer["rows"]:
        broken(f"host 1 answers {answer}")
    wait_for(lambda: "does not follow it" in c.log(1), 30) or unclear("host 1 has not been called")
    holds("host 1 keeps to its own history")
