"""A call that was given one gateway, and has waited there for longer than its timeout, asks another that it knows when that one dies."""
from concurrent.futures import ThreadPoolExecutor

from feedkit import *

cutwater = python_client()
with Cluster(network("open(vm: symbol)")) as cluster, ThreadPoolExecutor() as threads:
    cluster.call("operator", "PUT", "/v1/queries/q", ".decl a(vm: symbol) .output a a(vm) :- open(vm).")
    first, second = cluster.nodes("gateway")
    client = cutwater.Client(first["url"], cluster.token("operator"), timeout=5)
    client.queries()
    answer = threads.submit(client.answer, "q", at_least={"db": 1})
    watch = threads.submit(cluster.cli, "watch", "q", "--count", 1, "--at-least", "db:1", "--url", first["url"])
    time.sleep(8)
    cluster.signal(first["name"])
    cluster.call("source:db", "POST", "/v1/sources/db/transactions", {"insert": {"open": [["vm-1"]]}}, url=second["url"])
    errors = [str(error) for error in (answer.exception(), watch.result().stderr) if error]
    broken(errors) if errors else holds("the other gateway has answered")
