"""One cut takes a query beyond its tenant's quota, and adds a few rows to a small query of the same tenant. Only the first may end.

CONTROL=1 gives the small one's rows a cut of their own.
"""
from kit import Cluster, broken, holds, os, unclear

GAIN, SMALL = 9_800, 300
FILES = {
    "s.dl": ".decl host, alarm(tenant: symbol, n: number)\n",
    "network.toml": '[sources.s]\nschema = "s.dl"\n'
    + "".join(f'[views.{name}]\nfrom = "s.{name}"\ntenant_column = "tenant"\n' for name in ("host", "alarm"))
    + "[quotas.default]\n" + "rows = 10000\n",
}
HEAD = ".decl answer(n: number)\n.output answer\n"


def answer(name):
    return cluster.call("tenant:t", "GET", f"/v1/queries/{name}/answer?at_least=s:{position}")


with Cluster(FILES) as cluster:
    position = cluster.write("s", insert={"host": [["t", -n] for n in range(1, 1001)]})
    cluster.register("t", "large", HEAD + "answer(n) :- host(_, n).")
    cluster.register("t", "small", HEAD + "answer(n) :- alarm(_, n).")
    if (answer("large")[0], answer("small")[0]) != (200, 200):
        unclear("the queries do not fit before the write")
    growth = {"host": [["t", n] for n in range(GAIN)]}
    alarms = {"alarm": [["t", n] for n in range(SMALL)]}
    if os.environ.get("CONTROL"):
        position = cluster.write("s", insert=growth)
        answer("large")
    position = cluster.write("s", insert=growth | alarms)
    (large, _), (small, body) = answer("large"), answer("small")
    if small == 409:
        broken(f"the query of {SMALL} rows has ended (the large one: {large}): {body['detail']}")
    if (large, small) == (409, 200) and len(body["rows"]) == SMALL:
        holds("only the query that grew most has ended")
    unclear(f"{large} {small}")
