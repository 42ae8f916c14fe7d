"""A key of a public view gains rows that take over nine tenths of a tenant's `memory`, and in the same cut another query grows by a small part of it. The reader of the key must end.

CONTROL=1 makes the same rows the tenant's growth by a first search of that key.
"""

from kit import Cluster, broken, holds, os, unclear

FILES = {
    "s.dl": ".decl alarm, uses(tenant: symbol, n: number)\n.decl entry(list: number, value: number)\n",
    "network.toml": '[sources.s]\nschema = "s.dl"\n[views.entry]\nfrom = "s.entry"\npublic = true\n'
    + "".join(f'[views.{name}]\nfrom = "s.{name}"\ntenant_column = "tenant"\n' for name in ("alarm", "uses"))
    + '[quotas.default]\nmemory = "2MiB"\n',
}
HEAD = ".decl answer(n: number)\n.output answer\n"
QUERIES = {"reader": "answer(v) :- uses(_, l), entry(l, v), v < 10.", "small": "answer(n) :- alarm(_, n)."}
ROWS, ALARMS = int(os.environ.get("ROWS", 41_000)), int(os.environ.get("ALARMS", 8000))


def statuses(position):
    return [cluster.call("tenant:t", "GET", f"/v1/queries/{name}/answer?at_least=s:{position}")[0] for name in QUERIES]


with Cluster(FILES) as cluster:
    position = cluster.write("s", insert={"entry": [[1, 0]], "uses": [["t", 1]]})
    for name, rules in QUERIES.items():
        cluster.register("t", name, HEAD + rules)
    if statuses(position) != [200, 200]:
        unclear("the queries do not fit before the write")
    key = 2 if os.environ.get("CONTROL") else 1
    rows = {"entry": [[key, n] for n in range(ROWS)], "uses": [["t", key]], "alarm": [["t", n] for n in range(ALARMS)]}
    after = statuses(cluster.write("s", insert=rows))
    (holds if after == [409, 200] else unclear if after == [200, 200] else broken)(f"reader, small: {after}")
