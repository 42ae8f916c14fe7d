"""Bug 193: one tenant's rebuild keeps no gateway from being ready. That tenant has one query, which has grown by writes well within the default quotas,
and takes some of those to build from scratch. The cluster restarts. `control`: the same work is divided among 20 queries."""
from kit import *

QUERIES, ROWS = 20 if "control" in sys.argv else 1, 16
COSTLY = f".decl a(x: number) .output a a(x) :- n(_, x), i = range(0, {20_000_000 // QUERIES}), (i * x) % 1000003 = 1000004."
FILES = {"s.dl": ".decl n(t: symbol, x: number)\n", "network.toml": "[sources.s]\nschema = 's.dl'\n[views.n]\nfrom = 's.n'\ntenant_column = 't'\n"}

with Cluster(FILES, "--retention", "1s", "--replicas", 1, "--shards", 1) as c:
    has = lambda tenant, position: c.call(f"tenant:{tenant}", "GET", f"/v1/queries/q0/answer?at_least=s:{position}", patience=120, timeout=2)[0] == 200
    c.register("bystander", "q0", ".decl a(x: number) .output a a(x) :- n(_, x).")
    for n in range(QUERIES):
        c.register("costly", f"q{n}", COSTLY)
    for x in range(ROWS):
        assert has("costly", position := c.write("s", insert={"n": [["costly", x]]}))
    goal = c.call("operator", "GET", "/v1/status")[1]["cut"]
    assert wait_for(lambda: c.call("operator", "GET", "/v1/status")[1]["floor"] >= goal, 60)
    c.stop(), c.launch()
    assert wait_for(c.urls, 60) and has("bystander", position)
    served = time.time()
    assert wait_for(lambda: c.once(None, "GET", "/readyz")[0] == 200, 200)
    ready = time.time() - served
    assert has("costly", position)
    rebuilt = time.time() - served
    (broken if ready > rebuilt / 2 else holds)(f"after the bystander was served, a gateway was ready in {ready:.1f} s, and the other tenant in {rebuilt:.1f} s")
