"""A query leaves a public key as that grows, and keeps its size. In the same cut another takes the tenant beyond its `rows`. Only that one may end.

CONTROL=1 leaves the growth of the public key out.
"""

from kit import Cluster, broken, holds, os, unclear

FILES = {
    "s.dl": ".decl alarm, host, uses(tenant: symbol, n: number)\n.decl entry(list: number, value: number)\n",
    "network.toml": '[sources.s]\nschema = "s.dl"\n[views.entry]\nfrom = "s.entry"\npublic = true\n'
    + "".join(f'[views.{name}]\nfrom = "s.{name}"\ntenant_column = "tenant"\n' for name in ("alarm", "host", "uses"))
    + '[quotas.default]\nmemory = "2MiB"\nrows = 10000\n',
}
HEAD = ".decl answer(n: number)\n.output answer\n"
QUERIES = {"steady": "answer(n) :- host(_, n). answer(n) :- uses(_, list), entry(list, n).", "growing": "answer(n) :- alarm(_, n)."}


def statuses(position):
    return [cluster.call("tenant:t", "GET", f"/v1/queries/{name}/answer?at_least=s:{position}")[0] for name in QUERIES]


with Cluster(FILES) as cluster:
    position = cluster.write("s", insert={"uses": [["t", 1]], "entry": [[1, 0], [2, 0]], "host": [["t", n] for n in range(6000)]})
    for name, rules in QUERIES.items():
        cluster.register("t", name, HEAD + rules)
    if statuses(position) != [200, 200]:
        unclear("the queries do not fit before the write")
    growth = {} if os.environ.get("CONTROL") else {"entry": [[1, value] for value in range(60_000)]}
    moved = {"uses": [["t", 2]], "alarm": [["t", n] for n in range(5000)]}
    after = statuses(cluster.write("s", delete={"uses": [["t", 1]]}, insert=growth | moved))
    if after[0] == 409:
        broken(f"the query that has the same 6000 rows before and after has ended; the one that grew answers {after[1]}")
    (holds if after == [200, 409] else unclear)(f"steady, growing: {after}")
