"""A query needs 60% of its tenant's quota `rows` before a cut and after it. One stratum grows by what a later one loses. It must go on.

CONTROL=1 writes the same rows in ten transactions, each in a cut of its own.
"""
from kit import Cluster, broken, holds, os, unclear

ROWS = int(os.environ.get("ROWS", "6000"))
FILES = {
    "s.dl": ".decl host, waiver(tenant: symbol, vm: number)\n",
    "network.toml": f"""
[sources.s]
schema = "s.dl"
[views.host]
from = "s.host"
tenant_column = "tenant"
[views.waiver]
from = "s.waiver"
tenant_column = "tenant"
[quotas.default]
rows = {ROWS * 10 // 6}
""",
}
QUERY = """
.decl waived, answer(vm: number)
.output answer
waived(vm) :- waiver(_, vm).
answer(vm) :- host(_, vm), !waived(vm).
"""


def answer(cluster, name):
    return cluster.call("tenant:t", "GET", f"/v1/queries/{name}/answer?at_least=s:{position}")


with Cluster(FILES) as cluster:
    rows = [["t", vm] for vm in range(ROWS)]
    position = cluster.write("s", insert={"host": rows})
    cluster.register("t", "q", QUERY)
    status, before = answer(cluster, "q")
    if status != 200 or len(before["rows"]) != ROWS:
        unclear(f"before the write: {status} {str(before)[:200]}")
    parts = 10 if os.environ.get("CONTROL") else 1
    for part in range(parts):
        position = cluster.write("s", insert={"waiver": rows[part::parts]})
        status, after = answer(cluster, "q")
    if status == 200 and after["rows"] == []:
        holds("the query goes on")
    cluster.register("t", "again", QUERY)
    again, _ = answer(cluster, "again")
    if status == 409 and again == 200:
        broken(f"the same text fits the quota before the cut and after it, and yet: {after['detail']}")
    unclear(f"{status} {str(after)[:200]}; registered anew: {again}")
