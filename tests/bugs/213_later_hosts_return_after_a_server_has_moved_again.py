"""Bug 213. Two of the first hosts die, and their log servers move. The three first hosts are put back to before that, and run. The second is drained again, to a new host. Then the two
later hosts come up for some seconds, as their services are still enabled, and are stopped. The cluster must keep what it has acknowledged since the put-back, and go on.
With CONTROL=1 no host is drained. With CONTROL=2 the later hosts stay down."""
from kit import *

FILES = {"s.dl": ".decl item(key: number)\n", "network.toml": '[sources.s]\nschema = "s.dl"\n[views.item]\nfrom = ["s.item"]\npublic = true\n'}
FIRST, JOINED, CONTROL = (1, 2, 3), (4, 5), os.environ.get("CONTROL")


def is_settled():
    status, report = c.once("operator", "GET", "/v1/status", timeout=2)
    return status == 200 and sum(it["name"].startswith("log-") and it["health"] == "healthy" for it in report["nodes"]) == 3


def join(*hosts):
    for host in hosts:
        c.launch(host, "--move-after", "2s", join=True)
    wait_for(lambda: all((c.data(host) / "nodes.json").exists() for host in hosts), 60) or unclear("a host has not joined")


def expect_rows(when):
    status, answer = c.call("source:s", "POST", "/v1/sources/s/transactions", {}, timeout=5, patience=25)
    if status == 200:
        status, answer = c.call("tenant:t", "GET", f"/v1/queries/q/answer?at_least=s:{answer['position']}", timeout=5, patience=25)
    if status != 200 or sorted(answer["rows"]) != [[1], [3]]:
        broken(f"{when}, the cluster answers {status}: {answer}")


with Cluster(FILES, "--move-after", "2s", "--shards", 1, "--gateways", 3, hosts=3) as c:
    c.write("s", insert={"item": [[1]]})
    c.register("t", "q", ".decl q(key: number)\n.output q\nq(k) :- item(k).")
    third = c.urls()[2:]
    c.stop()
    for host in FIRST:
        subprocess.run(["cp", "-a", c.data(host), c.folder / f"copy-{host}"], check=True)
    c.start()
    join(*JOINED)
    for host in FIRST[:2]:
        wait_for(is_settled, 60) or unclear("the log servers do not catch up")
        c.crash(host)
        wait_for(lambda: len(c.nodes("log")) == 3, 60) or unclear("a log server has not moved")
    wait_for(is_settled, 60) or unclear("the log servers do not catch up")
    c.write("s", insert={"item": [[2]]})
    for rows in range(1000, 1004):  # So that this history has the higher version of the catalog.
        (c.folder / "later.toml").write_text(FILES["network.toml"] + f"[quotas.t]\nrows = {rows}\n")
        c.cli("apply", c.folder / "later.toml").returncode == 0 or unclear("a network is refused")
    c.stop()

    for host in FIRST:
        shutil.rmtree(c.data(host)), os.rename(c.folder / f"copy-{host}", c.data(host))
    c.start()
    c.urls = lambda: third
    c.write("s", insert={"item": [[3]]})
    if CONTROL != "1":
        join(6)
        c.cli("drain", "127.0.0.2").returncode == 0 or unclear("the drain has failed")
        c.stop(2)
    if CONTROL != "2":
        for host in JOINED:
            c.launch(host, join=True)
        time.sleep(7)
        expect_rows("beside the later hosts")
        c.stop(*JOINED)
    expect_rows("once the later hosts have stopped")
    hosts = list(c.ups)
    c.stop()
    for host in hosts:
        c.launch(host, join=host not in FIRST)
    expect_rows("after a restart of all its hosts")
    holds("the cluster goes on")
