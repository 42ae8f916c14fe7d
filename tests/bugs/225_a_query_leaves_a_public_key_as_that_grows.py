"""A query searches a public view for one row before a cut, and for one after it. That cut adds many rows under the key that it leaves. It must go on.

CONTROL=1 moves the key one transaction earlier, in a cut of its own.
"""
from kit import Cluster, broken, holds, os, unclear

FILES = {
    "s.dl": ".decl uses(tenant: symbol, list: number)\n.decl entry(list: number, value: number)\n",
    "network.toml": """
[sources.s]
schema = "s.dl"
keys.uses = ["tenant"]
[views.uses]
from = "s.uses"
tenant_column = "tenant"
[views.entry]
from = "s.entry"
public = true
[quotas.default]
memory = "2MiB"
""",
}
QUERY = ".decl answer(value: number)\n.output answer\nanswer(value) :- uses(_, list), entry(list, value).\n"


def answer(cluster, name, position):
    return cluster.call("tenant:t", "GET", f"/v1/queries/{name}/answer?at_least=s:{position}")


with Cluster(FILES) as cluster:
    position = cluster.write("s", insert={"uses": [["t", 1]], "entry": [[1, 0], [2, 7]]})
    cluster.register("t", "q", QUERY)
    status, before = answer(cluster, "q", position)
    if status != 200 or before["rows"] != [[0]]:
        unclear(f"before the write: {status} {before}")
    if os.environ.get("CONTROL"):
        answer(cluster, "q", cluster.write("s", insert={"uses": [["t", 2]]}))
    position = cluster.write("s", insert={"uses": [["t", 2]], "entry": [[1, value] for value in range(60_000)]})
    status, after = answer(cluster, "q", position)
    if status == 200 and after["rows"] == [[7]]:
        holds("the query goes on")
    cluster.register("t", "again", QUERY)
    again, _ = answer(cluster, "again", position)
    if status == 409 and again == 200:
        broken(f"it needs one row of the view before the cut and one after it, and yet: {after['detail']}")
    unclear(f"{status} {str(after)[:200]}; registered anew: {again}")
