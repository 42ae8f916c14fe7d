"""For a moment a public view is a little larger than a tenant's `memory` can index. If its query is served all through that, a later restart of one evaluator must not end it.

CONTROL=1 leaves out the restart. ROWS=12000 keeps the view within the quota.
"""

from kit import Cluster, broken, holds, os, time, unclear, wait_for

FILES = {
    "s.dl": ".decl host(tenant: symbol, n: number)\n.decl entry(list: number, value: number)\n",
    "network.toml": '[sources.s]\nschema = "s.dl"\n[views.entry]\nfrom = "s.entry"\npublic = true\n'
    '[views.host]\nfrom = "s.host"\ntenant_column = "tenant"\n[quotas.default]\nmemory = "1MiB"\n',
}
QUERY = ".decl answer(n: number)\n.output answer\nanswer(n) :- host(_, n), !entry(1, n)."
ENTRIES = {"entry": [[2, n] for n in range(int(os.environ.get("ROWS", 18_000)))]}


def read(position):
    return cluster.call("tenant:t", "GET", f"/v1/queries/q/answer?at_least=s:{position}")


with Cluster(FILES) as cluster:
    position = cluster.write("s", insert={"entry": [[1, 0]], "host": [["t", 0], ["t", 1]]})
    cluster.register("t", "q", QUERY)
    if read(position)[0] != 200:
        unclear("the query does not fit before the writes")
    time.sleep(1)
    if read(cluster.write("s", insert=ENTRIES))[0] == 409:
        holds("the query was ended at the cut at which the view outgrew its quota")
    read(cluster.write("s", delete=ENTRIES))
    time.sleep(1)
    position = cluster.write("s", insert={"host": [["t", 2]]})
    if wait_for(lambda: read(position)[0] != 200, 2):
        unclear("the query ended before the restart")
    if not os.environ.get("CONTROL"):
        cluster.signal([node["name"] for node in cluster.nodes("query") if "operator" not in node["name"]][1])
    if wait_for(lambda: read(position)[0] == 409, 8):
        broken(
            f"it was served while the view was large and after; now that the view has one row: {read(position)[1]['detail']}"
        )
    holds("the query lives")
