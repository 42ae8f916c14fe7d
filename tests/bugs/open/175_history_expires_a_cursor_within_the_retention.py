"""INTERFACE.md: "History is kept for `--retention`". A subscriber leaves at a cursor that it has not acknowledged, and comes back seconds later.
Its answer of 100 rows has been replaced many times meanwhile. With the argument `defaults` no quota is set, and that takes 2.5 GB of disk."""
from kit import *

QUOTAS, TEXT, WRITES = ("", 60_000, 220) if "defaults" in sys.argv else ("[quotas.t]\nhistory = '1MiB'\n", 1000, 20)
NETWORK = "[sources.s]\nschema = 's.dl'\n[views.v]\nfrom = 's.e'\npublic = true\n" + QUOTAS
with Cluster({"network.toml": NETWORK, "s.dl": ".decl e(x: number)"}, "--replicas", 1) as c:
    c.register("t", "q", '.decl a(x: number, n: number, s: symbol) .output a a(x, n, "%s") :- v(x), n = range(0, 100).' % ("x" * TEXT))
    c.register("t", "probe", ".decl a(x: number) .output a a(x) :- v(x).")
    cursor = next(cursor for _, cursor, _ in events(c.open("tenant:t", "GET", "/v1/watch?queries=q")) if cursor)
    began = time.time()
    for x in range(WRITES):
        position = c.write("s", insert={"e": [[x]]}, delete={"e": [[x - 1]]})
        assert c.call("tenant:t", "GET", f"/v1/queries/probe/answer?at_least=s:{position}")[0] == 200
    resume = lambda: c.open("tenant:t", "GET", f"/v1/watch?queries=q&after={cursor}")
    refusal = wait_for(lambda: (response := resume()).status == 410 and response.read(), 10, pause=1)
    broken(f"{time.time() - began:.0f} s into a retention of 10 minutes: {refusal}") if refusal else holds("the cursor is served")
