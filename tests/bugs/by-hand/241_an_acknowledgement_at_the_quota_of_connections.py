"""`cutwater watch --ack` waits out a passing `429`, whichever quota it names (bugs 186 and 212). For some seconds its tenant is at the quota `connections`.
With a third argument, `control`, those connections are closed before the diff."""
from feedkit import *

FILES = {"db.dl": ".decl item(id: number)\n", "network.toml": '[sources.db]\nschema = "db.dl"\n[views.item]\nfrom = "db.item"\npublic = true\n[quotas.default]\nconnections = 8\n'}

with Cluster(FILES) as c:
    c.register("t", "q", ".decl a(id: number) .output a a(id) :- item(id).")
    proxy = Proxy(PORT + 91, url := c.urls()[0])  # So it stays with one gateway.
    cursor = c.call("tenant:t", "GET", "/v1/queries/q/answer")[1]["cursor"]
    said = lambda: (c.folder / "said").read_text()
    command = [BINARY, "watch", "q", "--ack", "--after", cursor, "--tenant", "t", "--url", proxy.url]
    watch = subprocess.Popen(command, env=access(c), stdout=open(c.folder / "said", "w"), stderr=subprocess.STDOUT)
    try:
        time.sleep(14)
        crowd = [c.open("tenant:t", "GET", "/v1/watch?queries=q", url=url) for _ in range(8)]
        crowd[-1].status == 429 or unclear("the quota was not reached")
        "control" in sys.argv and ([each.close() for each in crowd], time.sleep(3))
        c.write("db", insert={"item": [[1]]})
        wait_for(lambda: "q(1)" in said(), 30) or unclear("no diff: " + said())
        time.sleep(2), [each.close() for each in crowd]
        c.write("db", insert={"item": [[2]]})
        wait_for(lambda: "q(2)" in said() or watch.poll() is not None, 30)
        holds("the watch goes on") if "q(2)" in said() else broken(f"the watch has ended with {watch.poll()}: {said().splitlines()[-1]}")
    finally:
        watch.kill()
