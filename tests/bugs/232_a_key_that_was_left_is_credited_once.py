"""In one cut a query leaves a large public key, two others each begin to read another, and five small ones gain some rows. If that is beyond their tenant's `memory`, the small ones must not end.

CONTROL=1 has the first query leave its key a cut earlier.
"""

from kit import Cluster, broken, holds, os, unclear

FILES = {
    "s.dl": ".decl alarm(tenant: symbol, n: number)\n.decl uses(tenant: symbol, who: number, list: number)\n.decl entry(list: number, value: number)\n",
    "network.toml": '[sources.s]\nschema = "s.dl"\n[views.entry]\nfrom = "s.entry"\npublic = true\n'
    + "".join(f'[views.{name}]\nfrom = "s.{name}"\ntenant_column = "tenant"\n' for name in ("alarm", "uses"))
    + '[quotas.default]\nmemory = "2MiB"\n',
}
QUERIES = {f"reader{n}": f"answer(v) :- uses(_, {n}, l), entry(l, v), v < 1." for n in range(3)}
QUERIES |= {f"small{n}": f"answer(n + {n}) :- alarm(_, n)." for n in range(5)}


def ended(position):
    read = "/v1/queries/{}/answer?at_least=s:" + str(position)
    return [name for name in QUERIES if cluster.call("tenant:t", "GET", read.format(name))[0] != 200]


with Cluster(FILES) as cluster:
    entries = [[key, n] for key in range(3) for n in range(27_000)]
    position = cluster.write("s", insert={"entry": entries, "uses": [["t", 0, 0]]})
    for name, rules in QUERIES.items():
        cluster.register("t", name, ".decl answer(n: number)\n.output answer\n" + rules)
    if ended(position):
        unclear("the queries do not fit before the write")
    if os.environ.get("CONTROL"):
        ended(cluster.write("s", delete={"uses": [["t", 0, 0]]}))
    rows = {"uses": [["t", n, n] for n in (1, 2)], "alarm": [["t", n] for n in range(100)]}
    after = ended(cluster.write("s", delete={"uses": [["t", 0, 0]]}, insert=rows))
    (broken if any("small" in name for name in after) else holds if after else unclear)(f"ended: {after}")
