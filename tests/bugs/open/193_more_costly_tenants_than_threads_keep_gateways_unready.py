"""Bug 193: tenants' rebuilds keep no gateway from being ready. Here 100 tenants have a costly query each, which is more than `evaluator_threads`.
The cluster restarts, on two cores. `control`: 4 tenants have the same work."""
from kit import *

TENANTS = 4 if "control" in sys.argv else 100
COSTLY = f".decl a(x: number) .output a a(x) :- n(_, x), i = range(0, {600_000_000 // TENANTS // 4}), (i * x) % 1000003 = 1000004."
FILES = {"s.dl": ".decl n(t: symbol, x: number)\n", "network.toml": "[sources.s]\nschema = 's.dl'\n[views.n]\nfrom = 's.n'\ntenant_column = 't'\n"}
NAMES = [f"costly-{n}" for n in range(TENANTS)]

with Cluster(FILES, "--retention", "1s", "--replicas", 1, "--shards", 1) as c:
    has = lambda tenant, position: c.call(f"tenant:{tenant}", "GET", f"/v1/queries/q/answer?at_least=s:{position}", patience=120, timeout=2)[0] == 200
    for name in NAMES:
        c.register(name, "q", COSTLY)
    position = c.write("s", insert={"n": [[name, x] for name in NAMES for x in range(4)]})
    assert all(has(name, position) for name in NAMES)
    goal = c.call("operator", "GET", "/v1/status")[1]["cut"]
    assert wait_for(lambda: c.call("operator", "GET", "/v1/status")[1]["floor"] >= goal, 60)
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-2:])
    c.stop(), c.launch()
    assert wait_for(c.urls, 60) and c.write("s")
    began = time.time()
    assert wait_for(lambda: c.once(None, "GET", "/readyz")[0] == 200, 100)
    ready = time.time() - began
    assert all(has(name, position) for name in NAMES)
    rebuilt = time.time() - began
    (broken if ready > rebuilt / 2 else holds)(f"after the first write, a gateway was ready in {ready:.1f} s, and all tenants in {rebuilt:.1f} s")
