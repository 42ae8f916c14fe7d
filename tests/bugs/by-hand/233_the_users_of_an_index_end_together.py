"""A public view grows until its index takes nearly all of a tenant's `memory`, so most of the 3,000 queries that need it end. The tenant's other query must not wait long for that.

CONTROL=1 grows the view until the index alone is beyond the quota, so that all of them end.
"""

from concurrent.futures import ThreadPoolExecutor

from kit import Cluster, broken, holds, os, time, unclear

FILES = {
    "s.dl": ".decl host(tenant: symbol, n: number)\n.decl name(tenant: symbol, text: symbol)\n.decl entry(list: number, value: number)\n",
    "network.toml": '[sources.s]\nschema = "s.dl"\n[views.entry]\nfrom = "s.entry"\npublic = true\n'
    + "".join(f'[views.{name}]\nfrom = "s.{name}"\ntenant_column = "tenant"\n' for name in ("host", "name"))
    + '[quotas.default]\nmemory = "16MiB"\n',
}
HEAD = ".decl answer(n: number)\n.output answer\n"
INDEXED = HEAD + "answer(n) :- host(_, n), !entry(1, n)."
QUERIES, ROWS = 3000, 270_000 if os.environ.get("CONTROL") else 250_000


def status(name, position):
    return cluster.once("tenant:t", "GET", f"/v1/queries/{name}/answer?at_least=s:{position}", timeout=15)[0]


with Cluster(FILES) as cluster, ThreadPoolExecutor(16) as pool:
    names = [["t", f"name-{n}"] for n in range(300_000)]
    position = cluster.write("s", insert={"entry": [[1, 0]], "host": [["t", 0], ["t", 1]], "name": names})
    cluster.register("t", "other", HEAD + 'answer(1) :- name(_, "name-1").')
    list(pool.map(lambda n: cluster.register("t", f"q{n}", INDEXED), range(QUERIES)))
    if status(f"q{QUERIES - 1}", position) != 200:
        unclear("the queries do not fit before the write")
    position, start = cluster.write("s", insert={"entry": [[2, n] for n in range(ROWS)]}), time.time()
    (holds if status("other", position) == 200 else broken)(f"the other query waited {time.time() - start:.1f} s")
