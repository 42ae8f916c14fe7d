"""A public key that 3,000 queries read grows until their tenant is beyond its `memory`. The tenant's other query must not wait long for their end.

CONTROL=1 grows the key by less, so that it fits.
"""

from concurrent.futures import ThreadPoolExecutor

from kit import Cluster, broken, holds, os, time, unclear

FILES = {
    "s.dl": ".decl name(tenant: symbol, text: symbol)\n.decl entry(list: number, value: number, text: symbol)\n",
    "network.toml": '[sources.s]\nschema = "s.dl"\n[views.entry]\nfrom = "s.entry"\npublic = true\n'
    '[views.name]\nfrom = "s.name"\ntenant_column = "tenant"\n[quotas.default]\nmemory = "16MiB"\n',
}
HEAD = ".decl answer(n: number)\n.output answer\n"
READER = HEAD + "answer(n) :- entry(1, n, _), n < 1."
QUERIES, ROWS = 3000, 500 if os.environ.get("CONTROL") else 2000


def status(name, position):
    return cluster.once("tenant:t", "GET", f"/v1/queries/{name}/answer?at_least=s:{position}", timeout=15)[0]


with Cluster(FILES) as cluster, ThreadPoolExecutor(16) as pool:
    names = [["t", f"name-{n}"] for n in range(300_000)]
    position = cluster.write("s", insert={"entry": [[1, 0, ""]], "name": names})
    cluster.register("t", "other", HEAD + 'answer(1) :- name(_, "name-1").')
    list(pool.map(lambda n: cluster.register("t", f"q{n}", READER), range(QUERIES)))
    if status(f"q{QUERIES - 1}", position) != 200:
        unclear("the queries do not fit before the write")
    rows = [[1, n + 1, str(n) + "x" * 7800] for n in range(ROWS)]
    position, start = cluster.write("s", insert={"entry": rows}), time.time()
    (holds if status("other", position) == 200 else broken)(f"the other query waited {time.time() - start:.1f} s")
