"""The tenant of a `cutwater watch --ack` is at the quota `connections` for longer than the retention, while the answer changes twice a second.
The watch must go on once there is room, and print each row once. With CONTROL=1 there is room all along."""
from feedkit import *

FILES = {"db.dl": ".decl item(id: number)\n", "network.toml": '[sources.db]\nschema = "db.dl"\n[views.item]\nfrom = "db.item"\npublic = true\n[quotas.default]\nconnections = 8\n'}
ROWS = 36

with Cluster(FILES, "--retention", "6s") as c:
    c.register("t", "q", ".decl a(id: number) .output a a(id) :- item(id).")
    proxy = Proxy(PORT + 91, url := c.urls()[-1])  # So it stays with one gateway.
    crowd = [c.open("tenant:t", "GET", "/v1/watch?queries=q", url=url) for _ in range(0 if os.environ.get("CONTROL") else 7)]
    said = lambda: (c.folder / "said").read_text()
    command = [BINARY, "watch", "q", "--ack", "--tenant", "t", "--url", proxy.url]
    watch = subprocess.Popen(command, env=access(c), stdout=open(c.folder / "said", "w"), stderr=subprocess.STDOUT)
    try:
        wait_for(lambda: "snapshot" in said(), 60) or unclear("no snapshot: " + said())
        for row in range(ROWS):
            c.write("db", insert={"item": [[row]]})
            time.sleep(0.5)
        [each.close() for each in crowd]
        wait_for(lambda: f"q({ROWS - 1})" in said() or watch.poll() is not None, 30)
        if wrong := [row for row in range(ROWS) if said().count(f"q({row})") != 1]:
            broken(f"{len(wrong)} rows were not printed once; its status is {watch.poll()}, and its last words: {said().splitlines()[-1]}")
        holds("the watch has gone on")
    finally:
        watch.kill()
