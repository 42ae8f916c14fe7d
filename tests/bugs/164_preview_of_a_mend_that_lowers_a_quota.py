"""looking-inside.md: a preview has the counts of each diff, and lists each query that would be ended. One revision mends `p`, lowers quotas, and puts a view behind `q`, which has failed.
`room` has a query that is only beyond its lowered quota, and so still takes the room of one that waits. `leaves` has one that begins to wait, whose room another takes.
`two` is beyond its quota with either of its queries, and both grow. The first copy of its evaluator ends one, and the standby may end the other."""
from kit import *

NETWORK = "[sources.s]\nschema = 's.dl'\n" + "".join(f"[programs.{name}]\nrules = ['s.dl', '{name}.dl']\ninputs.e = 's.e'\nmemory = '8MiB'\n" for name in "pq")
NETWORK += "[views]\nf = { from = 's.f', public = true }\no = { from = 'p.o', public = true }\nmoved = { from = '%s', public = true }\ngrown = { from = '%s', public = true }\n"
NETWORK += "[quotas]\ndefault.rows = %d\nleaves.rows = %d\ntwo.rows = %d\n"
PROGRAM = ".input e .decl o, n(x: number) .output o n(0) :- e(%d). n(x + 1) :- n(x). o(x) :- e(x), x >= 0, !n(-1).\n"
QUERIES = [("room", "o", "o"), ("room", "f", "f"), ("leaves", "moved", "moved"), ("leaves", "grown", "grown"), ("two", "a", "grown"), ("two", "b", "grown")]
with Cluster({"network.toml": NETWORK % ("s.f", "s.g", 1000, 2000, 2000), "s.dl": ".decl e, f, g(x: number)\n", "p.dl": PROGRAM % -1, "q.dl": PROGRAM % -1}) as c:
    read = lambda tenant, query: c.call(f"tenant:{tenant}", "GET", f"/v1/queries/{query}/answer?at_least=s:{position}")[0]
    rows = lambda count: [[x] for x in range(count)]
    apply = lambda *flags: c.cli("apply", c.folder / "network.toml", *flags)
    for tenant, name, view in QUERIES:
        c.register(tenant, name, f".decl a(x: number) .output a a(x) :- {view}(x).")
    position = c.write("s", insert={"e": rows(100), "f": rows(700), "g": rows(500)})
    assert {read(tenant, name) for tenant, name, _ in QUERIES} == {200}
    c.define({"network.toml": NETWORK % ("s.f", "s.g", 1000, 650, 650)})
    assert apply().returncode == 0
    position = c.write("s", insert={"e": [[-1], *rows(600)]})
    assert wait_for(lambda: all(it.get("failure") for it in c.call("operator", "GET", "/v1/status")[1]["programs"]), 60)
    c.define({"network.toml": NETWORK % ("q.o", "s.f", 650, 650, 650), "p.dl": PROGRAM % -2})
    preview = json.loads(apply("--preview").stdout)
    assert apply().returncode == 0 and [read("room", "o"), read("room", "f"), read("leaves", "grown"), read("two", "b")] == [409, 200, 200, 409]
    counts = [(it["tenant"], it["query"], it["inserts"]) for it in preview["queries"]]
    listed = [(it["tenant"], it["query"]) for it in preview.get("broken", [])]
    is_right = counts == [("leaves", "grown", 200), ("two", "a", 200)] and listed == [("room", "f"), ("room", "o"), ("two", "a"), ("two", "b")]
    (holds if is_right else broken)(f"the preview has {counts}, and lists {listed}")
