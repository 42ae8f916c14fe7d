"""One cut takes a public key that a query reads beyond its tenant's `memory`, and replaces the rows of a small query, which does not grow. Only the first may end.

Each of some tenants gains another number of rows. CONTROL=1 gives the small one's rows a cut of their own.
"""
from kit import Cluster, broken, holds, os, unclear

FILES = {
    "s.dl": ".decl alarm, uses(tenant: symbol, n: number)\n.decl entry(list: number, value: symbol)\n",
    "network.toml": '[sources.s]\nschema = "s.dl"\n[views.entry]\nfrom = "s.entry"\npublic = true\n'
    + "".join(f'[views.{name}]\nfrom = "s.{name}"\ntenant_column = "tenant"\n' for name in ("alarm", "uses"))
    + '[quotas.default]\nmemory = "512KiB"\n',
}
HEAD = ".decl answer(n: number)\n.output answer\n"
QUERIES = {"large": "answer(n) :- uses(_, list), n = count : { entry(list, _) }.", "small": "answer(n) :- alarm(_, n)."}


def statuses(tenant, position):
    return [cluster.call(f"tenant:{tenant}", "GET", f"/v1/queries/{name}/answer?at_least=s:{position}")[0] for name in QUERIES]


with Cluster(FILES) as cluster:
    ended = {}
    for gain in range(4000, 5200, 50):
        tenant = f"t{gain}"
        old, new = ([[tenant, first + n] for n in range(1000)] for first in (1000, 2000))
        position = cluster.write("s", insert={"uses": [[tenant, gain]], "alarm": old})
        for name, rule in QUERIES.items():
            cluster.register(tenant, name, HEAD + rule)
        if statuses(tenant, position) != [200, 200]:
            unclear("the queries do not fit before the write")
        growth = {"entry": [[gain, f"{n:060}"] for n in range(gain)]}
        if os.environ.get("CONTROL"):
            statuses(tenant, cluster.write("s", insert=growth))
        ended[gain] = statuses(tenant, cluster.write("s", delete={"alarm": old}, insert=growth | {"alarm": new}))
    if gains := [gain for gain, (_, small) in ended.items() if small == 409]:
        broken(f"a query that had 1000 rows before and after has ended, where the other gained {gains}")
    (holds if all(it == [409, 200] for it in ended.values()) else unclear)(f"only the query that grew has ended: {set(map(tuple, ended.values()))}")
