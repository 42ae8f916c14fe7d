"""Bug 192: a tenant that is `tenant_lag` behind skips to the floor, and catches up. It has a costly query and a cheap one, and a burst of costly writes has left it a backlog.
It can skip only between two tasks, so it must finish some cuts soon. `control`: the cheap query is registered first.
`whole`: waits for the skip itself, which takes seven minutes."""
from kit import *

QUERIES = {"costly": ".decl a(x: number) .output a a(x) :- n(_, x), i = range(0, 12000000), (i * x) % 1000003 = 1000004.",
           "cheap": ".decl a(x: number) .output a a(x) :- n(_, x)."}
FILES = {"s.dl": ".decl n(t: symbol, x: number)\n", "network.toml": """[sources.s]\nschema = 's.dl'
[quotas.default]\nwork = 2_000_000_000\n[views.n]\nfrom = 's.n'\ntenant_column = 't'\n"""}

with Cluster(FILES, "--retention", "1s", "--replicas", 1) as c:
    has = lambda position, seconds: c.call("tenant:t", "GET", f"/v1/queries/cheap/answer?at_least=s:{position}", patience=seconds, timeout=5)[0] == 200
    write = lambda x: c.write("s", insert={"n": [["t", x]]}, delete={"n": [["t", x - 1]]})
    for name in sorted(QUERIES, reverse="control" not in sys.argv):
        c.register("t", name, QUERIES[name])
    assert has(write(1), 60)
    began = time.time()
    assert has(write(2), 60)
    cost, began = time.time() - began, time.time()
    if "whole" in sys.argv:
        for x in range(3, 1500):
            last, _ = write(x), time.sleep(0.025)
        began = time.time()
        is_served = has(last, 345)
        status = c.call("operator", "GET", "/v1/status")[1]
        (holds if is_served else broken)(f"{time.time() - began:.0f} s after the burst it is {'' if is_served else 'not '}served; the floor is {status['floor']} of {status['cut']}")
    watch = events(c.open("tenant:t", "GET", "/v1/watch?queries=cheap", timeout=300))
    next(event for event in watch if event[0] == "snapshot")
    for x in range(3, 43):
        last, _ = write(x), time.sleep(0.05)
    times = [time.time()]
    for kind, _, document in watch:
        times += [time.time()] * (kind == "diff")
        if kind == "diff" and document["positions"]["s"] == last:
            break
    pause = max(b - a for a, b in zip(times, times[1:]))
    (broken if pause > 8 * cost else holds)(f"a write takes {cost:.1f} s, and the longest wait between two of their diffs was {pause:.1f} s")
