"""A log server is stuck, as on a frozen file system, while its host's other nodes report. A host is to spare. Long afterwards a mate restarts."""
from kit import *

FILES = {"s.dl": ".decl item(key: number)\n", "network.toml": '[sources.s]\nschema = "s.dl"\n[views.item]\nfrom = ["s.item"]\npublic = true\n'}
with Cluster(FILES, "--move-after", "4s", hosts=4) as cluster:
    cluster.write("s")
    time.sleep(5)
    cluster.signal("log-0", signal.SIGSTOP)
    time.sleep(30)
    cluster.write("s")
    cluster.signal("log-1")
    time.sleep(2)
    if wait_for(lambda: cluster.once("source:s", "POST", "/v1/sources/s/transactions", {})[0] == 200, 20, pause=1):
        holds("the writes went on")
    broken("the stuck log server did not move, and a restart of its mate stopped the writes")
