"""One cut lengthens the texts that one query makes, far beyond its tenant's `memory`, and adds one row to a public view. Only that query may end, and not those that need an index of the view.

CONTROL=1 leaves out the row of the public view.
"""

from kit import Cluster, broken, holds, os, unclear

FILES = {
    "s.dl": ".decl host(tenant: symbol, n: number)\n.decl prefix(tenant: symbol, text: symbol)\n.decl entry(list: number, value: number)\n",
    "network.toml": '[sources.s]\nschema = "s.dl"\n[views.entry]\nfrom = "s.entry"\npublic = true\n'
    + "".join(f'[views.{name}]\nfrom = "s.{name}"\ntenant_column = "tenant"\n' for name in ("host", "prefix"))
    + '[quotas.default]\nmemory = "2MiB"\n',
}
LABELS = (
    ".decl label(text: symbol)\nlabel(cat(p, to_string(n))) :- prefix(_, p), host(_, n).\n"
    'answer(0) :- label(text), strlen(text) < 2.'
)
QUERIES = {"labels": LABELS} | {f"small{n}": f"answer({n}) :- host(_, {n}), !entry(1, {n})." for n in range(5)}


def ended(position):
    read = "/v1/queries/{}/answer?at_least=s:" + str(position)
    return [name for name in QUERIES if cluster.call("tenant:t", "GET", read.format(name))[0] != 200]


with Cluster(FILES) as cluster:
    short = {"prefix": [["t", "xx"]]}
    position = cluster.write("s", insert={"entry": [[1, 0]], "host": [["t", n] for n in range(1000)], **short})
    for name, rules in QUERIES.items():
        cluster.register("t", name, ".decl answer(n: number)\n.output answer\n" + rules)
    if ended(position):
        unclear("the queries do not fit before the write")
    rows = {"prefix": [["t", "y" * 2200]]} | ({} if os.environ.get("CONTROL") else {"entry": [[2, 0]]})
    after = ended(cluster.write("s", delete=short, insert=rows))
    (holds if after == ["labels"] else broken if after else unclear)(f"ended: {after}")
