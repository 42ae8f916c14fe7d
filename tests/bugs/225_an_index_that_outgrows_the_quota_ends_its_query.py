"""A public view grows, cut by cut, until the index that one query needs takes ten times its tenant's `memory`. That query must end, and no other.

Each cut also deletes one of its tenant's rows. The other query gains one row at the end. CONTROL=1 lets the view grow in one cut.
"""

from kit import Cluster, broken, holds, os, unclear

FILES = {
    "s.dl": ".decl alarm, host(tenant: symbol, n: number)\n.decl entry(list: number, value: number)\n",
    "network.toml": '[sources.s]\nschema = "s.dl"\n[views.entry]\nfrom = "s.entry"\npublic = true\n'
    + "".join(f'[views.{name}]\nfrom = "s.{name}"\ntenant_column = "tenant"\n' for name in ("alarm", "host"))
    + '[quotas.default]\nmemory = "512KiB"\n',
}
HEAD = ".decl answer(n: number)\n.output answer\n"
QUERIES = {"indexed": "answer(n) :- host(_, n), !entry(1, n).", "small": "answer(n) :- alarm(_, n)."}
ROWS = 80_000
STEP = ROWS if os.environ.get("CONTROL") else 1000


def statuses(position):
    return [cluster.call("tenant:t", "GET", f"/v1/queries/{name}/answer?at_least=s:{position}")[0] for name in QUERIES]


with Cluster(FILES) as cluster:
    position = cluster.write("s", insert={"entry": [[1, 0]], "host": [["t", n] for n in range(3000)]})
    for name, rules in QUERIES.items():
        cluster.register("t", name, HEAD + rules)
    if statuses(position) != [200, 200]:
        unclear("the queries do not fit before the writes")
    for first in range(0, ROWS, STEP):
        entries = [[2, first + n] for n in range(STEP)]
        grown = statuses(cluster.write("s", delete={"host": [["t", 1 + first // STEP]]}, insert={"entry": entries}))
        if grown != [200, 200]:
            break
    said = f"indexed, small: {grown} at {first + STEP} rows, whose index is charged {(first + STEP) * 64 >> 10} KiB"
    after = statuses(cluster.write("s", insert={"alarm": [["t", 1]]}))
    (holds if after == [409, 200] else broken)(f"{said}; {after} once the small one has one row")
