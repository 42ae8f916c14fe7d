"""Bug 200. upgrading.md: "Until the new format is in force, any host can go back". A host that has been upgraded loses its disk, and is replaced by its own
command while the other log servers are paused. `--max-format` stands for the earlier version. With CONTROL=1 they are not paused."""
from kit import *

FILES = {"s.dl": ".decl item(n: number)\n", "network.toml": '[sources.s]\nschema = "s.dl"\n'}
EARLIER = "--max-format", "8"


def is_healthy_on(max_format):
    status, body = c.once("operator", "GET", "/v1/status", timeout=3)
    return (status == 200 and body["format"] == 8 and all(node["health"] == "healthy" for node in body["nodes"])
            and max_format((body["hosts"][1].get("build") or {}).get("max_format", 0)))


with Cluster(FILES, *EARLIER, hosts=3) as c:
    c.flags = []
    c.stop(2), c.launch(2)
    assert wait_for(lambda: is_healthy_on(lambda it: it > 8) and (c.data(1) / "catalog").exists(), 60)
    c.crash(2)
    shutil.rmtree(c.data(2))
    paused = [] if os.environ.get("CONTROL") else [node["name"] for node in c.nodes("log")]
    for name in paused:
        c.signal(name, signal.SIGSTOP)
    c.launch(2)
    assert wait_for(lambda: c.nodes(host=2), 60)
    for name in paused:
        c.signal(name, signal.SIGCONT)
    assert wait_for(lambda: (c.data(2) / "catalog").exists() and is_healthy_on(lambda it: it > 8), 60)
    c.stop(2), c.launch(2, *EARLIER)
    assert wait_for(lambda: c.ups[2].poll() is not None or is_healthy_on(lambda it: it == 8), 60)
    if c.ups[2].poll() is not None:
        broken(f"format 8 is in force, and `up` says: {c.log(2).splitlines()[-1]}")
    holds("the host can go back")
