"""In one cut a query moves from one large public key to another of the same size,
and another's key gains rows beyond their tenant's `memory`.
The one that needs no more than before must not end.

CONTROL=1 makes the two changes in two cuts.
"""

from kit import Cluster, broken, holds, os, unclear

FILES = {
    "s.dl": ".decl uses(tenant: symbol, who: number, list: number)\n.decl entry(list: number, value: number)\n",
    "network.toml": '[sources.s]\nschema = "s.dl"\n[views.entry]\nfrom = "s.entry"\npublic = true\n'
    + '[views.uses]\nfrom = "s.uses"\ntenant_column = "tenant"\n[quotas.default]\nmemory = "2MiB"\n',
}
QUERIES = {name: f"answer(v) :- uses(_, {n}, l), entry(l, v), v < 1." for n, name in enumerate(("mover", "grower"))}


def ended(position):
    read = "/v1/queries/{}/answer?at_least=s:" + str(position)
    return [name for name in QUERIES if cluster.call("tenant:t", "GET", read.format(name))[0] != 200]


with Cluster(FILES) as cluster:
    entries = [[key, n] for key in (1, 2) for n in range(30_000)]
    position = cluster.write("s", insert={"entry": entries, "uses": [["t", 0, 1], ["t", 1, 3]]})
    for name, rules in QUERIES.items():
        cluster.register("t", name, ".decl answer(n: number)\n.output answer\n" + rules)
    if ended(position):
        unclear("the queries do not fit before the write")
    if os.environ.get("CONTROL"):
        ended(cluster.write("s", delete={"uses": [["t", 0, 1]]}, insert={"uses": [["t", 0, 2]]}))
    rows = {"uses": [["t", 0, 2]], "entry": [[3, n] for n in range(18_000)]}
    after = ended(cluster.write("s", delete={"uses": [["t", 0, 1]]}, insert=rows))
    (holds if after == ["grower"] else broken if after else unclear)(f"ended: {after}")
