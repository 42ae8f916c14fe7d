"""A log server leaves a host that has been silent for twice --move-after, though the other two stall for 4 s in every 10. CONTROL=1 has no stalls."""
from kit import *

FILES = {"s.dl": ".decl item(n: number)\n", "network.toml": '[sources.s]\nschema = "s.dl"\n'}

with Cluster(FILES, "--move-after", "6s", hosts=4) as c:
    c.write("s", insert={"item": [[1]]})
    time.sleep(5)
    c.crash(1)
    others = [node["name"] for node in c.nodes("log")]
    len(others) == 2 or unclear("that host had no log server")
    for _ in range(5):
        if wait_for(lambda: len(c.nodes("log")) == 3, 6):
            holds("the log server has moved")
        for number, seconds in [] if os.environ.get("CONTROL") else [(signal.SIGSTOP, 4), (signal.SIGCONT, 0)]:
            [c.signal(name, number) for name in others]
            time.sleep(seconds)
    broken("the log server is still on the dead host")
