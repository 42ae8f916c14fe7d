"""A command that was given one gateway, and has waited there for longer than its timeout, goes to another when that one hangs.
It needs nft, and a network namespace of its own."""
from concurrent.futures import ThreadPoolExecutor

from feedkit import *

with Cluster(network("open(vm: symbol)")) as cluster, ThreadPoolExecutor() as threads:
    cluster.call("operator", "PUT", "/v1/queries/q", ".decl a(vm: symbol) .output a a(vm) :- open(vm).")
    first, second = cluster.nodes("gateway")
    # Until the first hangs, no short stall may make the command move.
    subprocess.run(["nft", f"table inet t {{ chain c {{ type filter hook input priority 0; tcp dport {second['port']} drop; }}; }}"], check=True)
    watch = threads.submit(cluster.cli, "watch", "q", "--count", 1, "--at-least", "db:1", "--url", first["url"])
    time.sleep(10)
    cluster.signal(first["name"], signal.SIGSTOP)
    subprocess.run(["nft", "delete table inet t"], check=True)
    cluster.call("source:db", "POST", "/v1/sources/db/transactions", {"insert": {"open": [["vm-1"]]}}, url=second["url"])
    said = watch.result()
    cluster.signal(first["name"], signal.SIGCONT)
    holds("the other gateway has answered") if "vm-1" in said.stdout else broken(said.stderr)
