"""One cut empties a query that held most of its tenant's `memory`, and grows a public view whose index another query needs. Both fit before and after, so none may end.

CONTROL=1 makes the two changes in two cuts.
"""

from kit import Cluster, broken, holds, os, unclear

FILES = {
    "s.dl": ".decl alarm, host(tenant: symbol, n: number)\n.decl entry(list: number, value: number)\n",
    "network.toml": '[sources.s]\nschema = "s.dl"\n[views.entry]\nfrom = "s.entry"\npublic = true\n'
    + "".join(f'[views.{name}]\nfrom = "s.{name}"\ntenant_column = "tenant"\n' for name in ("alarm", "host"))
    + '[quotas.default]\nmemory = "2MiB"\n',
}
HEAD = ".decl answer(n: number)\n.output answer\n"
QUERIES = {"indexed": "answer(n) :- host(_, n), !entry(1, n).", "large": "answer(n) :- alarm(_, n)."}
ALARMS = {"alarm": [["t", n] for n in range(int(os.environ.get("ALARMS", 55_000)))]}
ENTRIES = {"entry": [[2, n] for n in range(20_000)]}


def statuses(position):
    return [cluster.call("tenant:t", "GET", f"/v1/queries/{name}/answer?at_least=s:{position}")[0] for name in QUERIES]


with Cluster(FILES) as cluster:
    position = cluster.write("s", insert={"entry": [[1, 0]], "host": [["t", 0], ["t", 1]], **ALARMS})
    for name, rules in QUERIES.items():
        cluster.register("t", name, HEAD + rules)
    if statuses(position) != [200, 200]:
        unclear("the queries do not fit before the write")
    if os.environ.get("CONTROL"):
        statuses(cluster.write("s", delete=ALARMS))
    after = statuses(cluster.write("s", delete=ALARMS, insert=ENTRIES))
    (holds if after == [200, 200] else broken)(f"indexed, large: {after}")
