"""In one cut an index grows into most of a tenant's room, and one of its six users grows by more than the rest. Ending that one is enough, so the other five must go on.

CONTROL=1 grows the index at an earlier commit of the tenant.
"""

from kit import Cluster, broken, holds, os, unclear

FILES = {
    "s.dl": ".decl host, alarm(tenant: symbol, n: number)\n.decl entry(list: number, value: number)\n",
    "network.toml": '[sources.s]\nschema = "s.dl"\n[views.entry]\nfrom = "s.entry"\npublic = true\n'
    + "".join(f'[views.{name}]\nfrom = "s.{name}"\ntenant_column = "tenant"\n' for name in ("host", "alarm"))
    + '[quotas.default]\nmemory = "2MiB"\n',
}
QUERIES = {f"small{n}": f"answer({n}) :- host(_, {n}), !entry(1, {n})." for n in range(5)}
QUERIES["grower"] = "answer(n) :- alarm(_, n).\nanswer(n) :- host(_, n), !entry(1, n)."


def ended(position):
    read = "/v1/queries/{}/answer?at_least=s:" + str(position)
    return [name for name in QUERIES if cluster.call("tenant:t", "GET", read.format(name))[0] != 200]


with Cluster(FILES) as cluster:
    position = cluster.write("s", insert={"entry": [[1, 0]], "host": [["t", n] for n in range(5)]})
    for name, rules in QUERIES.items():
        cluster.register("t", name, ".decl answer(n: number)\n.output answer\n" + rules)
    if ended(position):
        unclear("the queries do not fit before the write")
    entries = {"entry": [[2, n] for n in range(22_000)]}
    if os.environ.get("CONTROL"):
        ended(cluster.write("s", insert={"host": [["t", 9]], **entries}))
    after = ended(cluster.write("s", insert={"alarm": [["t", n] for n in range(36_000)], **entries}))
    (holds if after == ["grower"] else broken if after else unclear)(f"ended: {after}")
