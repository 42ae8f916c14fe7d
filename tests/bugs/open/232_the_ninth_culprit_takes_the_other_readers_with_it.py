"""In one cut nine queries each gain a public key of their own and one key that twenty small queries read too.
The tenant fits once the nine have ended, so the twenty must not end.

CONTROL=1 has eight such queries.
"""

from kit import Cluster, broken, holds, os, unclear

FILES = {
    "s.dl": ".decl uses(tenant: symbol, who: number, list: number)\n.decl entry(list: number, value: number)\n",
    "network.toml": '[sources.s]\nschema = "s.dl"\n[views.entry]\nfrom = "s.entry"\npublic = true\n'
    + '[views.uses]\nfrom = "s.uses"\ntenant_column = "tenant"\n[quotas.default]\nmemory = "2MiB"\n',
}
LARGE = range(1, 9 if os.environ.get("CONTROL") else 10)
QUERIES = {f"large{n}": f"answer(v) :- uses(_, {n}, l), entry(l, v), v < 1." for n in LARGE}
QUERIES |= {f"small{n}": f"answer(v + {n}) :- uses(_, 0, l), entry(l, v), v < 1." for n in range(20)}
QUERIES["still"] = "answer(v) :- uses(_, 99, l), entry(l, v), v < 1."


def ended(position):
    read = "/v1/queries/{}/answer?at_least=s:" + str(position)
    return [name for name in QUERIES if cluster.call("tenant:t", "GET", read.format(name))[0] != 200]


with Cluster(FILES) as cluster:
    uses = [["t", 0, 0], ["t", 99, 99], *(["t", n, key] for n in LARGE for key in (0, n))]
    position = cluster.write("s", insert={"entry": [[99, n] for n in range(36_000)], "uses": uses})
    for name, rules in QUERIES.items():
        cluster.register("t", name, ".decl answer(n: number)\n.output answer\n" + rules)
    if ended(position):
        unclear("the queries do not fit before the write")
    rows = [[0, n] for n in range(5000)] + [[key, n] for key in LARGE for n in range(4500)]
    after = ended(cluster.write("s", insert={"entry": rows}))
    (broken if any("small" in name for name in after) else holds if after else unclear)(f"ended: {after}")
