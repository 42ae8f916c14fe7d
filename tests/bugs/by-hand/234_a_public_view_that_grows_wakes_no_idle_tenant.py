"""Thousands of tenants each have a query that searches a small public view by two columns. Rows are then written to it under keys that nobody reads. No write may be refused, and no other tenant held up.

CONTROL=1 has them search it by one column.
"""

from concurrent.futures import ThreadPoolExecutor

from kit import Cluster, broken, holds, os, time

FILES = {
    "s.dl": ".decl host(tenant: symbol, n: number)\n.decl entry(list: number, value: number)\n",
    "network.toml": '[sources.s]\nschema = "s.dl"\n[views.entry]\nfrom = "s.entry"\npublic = true\n'
    '[views.host]\nfrom = "s.host"\ntenant_column = "tenant"\n',
}
KEY = "n, _" if os.environ.get("CONTROL") else "1, n"
QUERY = f".decl answer(n: number)\n.output answer\nanswer(n) :- host(_, n), !entry({KEY})."
TENANTS, RATE, SECONDS = int(os.environ.get("TENANTS", 5000)), int(os.environ.get("RATE", 200)), 15


def write(number):
    time.sleep(max(0, start + number / RATE - time.time()))
    rows = {"insert": {"entry": [[100, number]]}}
    return cluster.once("source:s", "POST", "/v1/sources/s/transactions", rows)


with Cluster(FILES) as cluster, ThreadPoolExecutor(8) as pool:
    cluster.write("s", insert={"entry": [[1, 0]], "host": [[f"t{t}", n] for t in range(TENANTS) for n in range(3)]})
    list(pool.map(lambda t: cluster.register(f"t{t}", "q", QUERY), range(TENANTS)))
    time.sleep(2)
    start = time.time()
    refused = [answer for status, answer in pool.map(write, range(RATE * SECONDS)) if status != 200]
    if refused:
        broken(f"{len(refused)} of {RATE * SECONDS} writes were refused: {refused[0]}")
    holds("every write was taken")
