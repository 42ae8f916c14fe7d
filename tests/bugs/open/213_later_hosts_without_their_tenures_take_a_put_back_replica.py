"""Bug 213. Two of the first hosts die, and their log servers move. All are stopped, and the three first hosts are put back to before the moves. The two later hosts
come up for some seconds, without their log servers' file `tenures`. The put-back cluster must outlast its next restart. With CONTROL=1 they have that file."""
from kit import *

FILES = {"s.dl": ".decl item(key: number)\n", "network.toml": '[sources.s]\nschema = "s.dl"\n[views.item]\nfrom = ["s.item"]\npublic = true\n'}
FIRST, JOINED = (1, 2, 3), (4, 5)


def is_settled():
    status, report = c.once("operator", "GET", "/v1/status", timeout=2)
    return status == 200 and sum(it["name"].startswith("log-") and it["health"] == "healthy" for it in report["nodes"]) == 3


with Cluster(FILES, "--move-after", "2s", "--shards", 1, "--gateways", 3, hosts=3) as c:
    c.write("s", insert={"item": [[1]]})
    c.register("t", "q", ".decl q(key: number)\n.output q\nq(k) :- item(k).")
    urls = c.urls()
    c.stop()
    for host in FIRST:
        subprocess.run(["cp", "-a", c.data(host), c.folder / f"copy-{host}"], check=True)
    c.start()
    for host in JOINED:
        c.launch(host, "--move-after", "2s", join=True)
    wait_for(lambda: all((c.data(host) / "nodes.json").exists() for host in JOINED), 60) or unclear("a host has not joined")
    for host in FIRST[:2]:
        wait_for(is_settled, 60) or unclear("the log servers do not catch up")
        c.crash(host)
        wait_for(lambda: len(c.nodes("log")) == 3, 60) or unclear("a log server has not moved")
    wait_for(is_settled, 60) or unclear("the log servers do not catch up")
    c.stop()

    for host in FIRST:
        shutil.rmtree(c.data(host)), os.rename(c.folder / f"copy-{host}", c.data(host))
    c.start()
    c.urls = lambda: urls
    c.write("s", insert={"item": [[2]]})
    for host in JOINED:
        os.environ.get("CONTROL") or next(c.data(host).glob("nodes/log-*/tenures")).unlink()
        c.launch(host, join=True)
    has_followed = wait_for(lambda: any(c.data(3).glob("nodes/log-*/moved-servers")), 8)
    c.stop()
    for host in FIRST:
        c.launch(host)
    status, answer = c.call("tenant:t", "GET", "/v1/queries/q/answer", timeout=3, patience=12 if has_followed else 60)
    if status != 200 or sorted(answer["rows"]) != [[1], [2]]:
        broken(f"the third log server has {'' if has_followed else 'not '}taken the undone moves, and after a restart the cluster answers {status}: {answer}")
    holds("the cluster goes on")
