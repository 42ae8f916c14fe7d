"""In one cut five queries move from one public key to another of the same size, and a sixth grows beyond their tenant's `memory`. The five need no more than before, so they must not all end.

CONTROL=1 makes the two changes in two cuts.
"""

from kit import Cluster, broken, holds, os, unclear

FILES = {
    "s.dl": ".decl alarm, uses(tenant: symbol, n: number)\n.decl entry(list: number, value: number)\n",
    "network.toml": '[sources.s]\nschema = "s.dl"\n[views.entry]\nfrom = "s.entry"\npublic = true\n'
    + "".join(f'[views.{name}]\nfrom = "s.{name}"\ntenant_column = "tenant"\n' for name in ("alarm", "uses"))
    + '[quotas.default]\nmemory = "2MiB"\n',
}
QUERIES = {f"reader{n}": f"answer(v) :- uses(_, l), entry(l, v), v < {n + 1}." for n in range(5)}
QUERIES["grower"] = "answer(n) :- alarm(_, n)."


def ended(position):
    read = "/v1/queries/{}/answer?at_least=s:" + str(position)
    return [name for name in QUERIES if cluster.call("tenant:t", "GET", read.format(name))[0] != 200]


with Cluster(FILES) as cluster:
    entries = [[key, n] for key in (1, 2) for n in range(40_000)]
    position = cluster.write("s", insert={"entry": entries, "uses": [["t", 1]]})
    for name, rules in QUERIES.items():
        cluster.register("t", name, ".decl answer(n: number)\n.output answer\n" + rules)
    if ended(position):
        unclear("the queries do not fit before the write")
    if os.environ.get("CONTROL"):
        ended(cluster.write("s", delete={"uses": [["t", 1]]}, insert={"uses": [["t", 2]]}))
    rows = {"uses": [["t", 2]], "alarm": [["t", n] for n in range(12_000)]}
    after = ended(cluster.write("s", delete={"uses": [["t", 1]]}, insert=rows))
    (holds if after == ["grower"] else broken if after else unclear)(f"ended: {after}")
