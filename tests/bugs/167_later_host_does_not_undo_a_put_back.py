"""The first three hosts die in turn, and their log servers move. Then the cluster is stopped, and the three are started on copies of their folders from before. A write is acknowledged.
The later hosts come up, as their services are still enabled: one, and then all three. Then one runs while the first hosts start again, one of them long before the others.
The cluster must go on, with that write."""
from kit import *

FILES = {"s.dl": ".decl item(key: number)\n", "network.toml": '[sources.s]\nschema = "s.dl"\n[views.item]\nfrom = ["s.item"]\npublic = true\n'}
FIRST, JOINED = (1, 2, 3), (4, 5, 6)


def is_settled():
    status, report = c.once("operator", "GET", "/v1/status", timeout=2)
    return status == 200 and sum(it["name"].startswith("log-") and it["health"] == "healthy" for it in report["nodes"]) == 3


def expect_both_rows(when):
    status, answer = c.call("tenant:t", "GET", "/v1/queries/q/answer", url=f"http://127.0.0.1:{PORT}", timeout=5, patience=40)
    if status != 200 or [1] not in answer["rows"] or not all(c.nodes("log", host) for host in FIRST):
        broken(f"{when}, the answer is {status}: {answer}")
    rows = lambda: sorted(c.call("tenant:t", "GET", "/v1/queries/q/answer", url=f"http://127.0.0.1:{PORT}")[1]["rows"])
    wait_for(lambda: rows() == [[1], [2]], 30) or broken(f"{when}, the write is missing")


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
    for later in JOINED[:1], JOINED:
        for host in later:
            c.launch(host, join=True)
        time.sleep(7)
        all(c.nodes("log", host) for host in later) or unclear("a later host does not run")
        c.stop(*later)
        expect_both_rows(f"after hosts {later} have run")
    c.stop(*FIRST)
    c.launch(4, join=True), c.launch(1)
    time.sleep(7)
    c.launch(2), c.launch(3)
    expect_both_rows("after a start beside host 4")
    holds("the cluster goes on")
