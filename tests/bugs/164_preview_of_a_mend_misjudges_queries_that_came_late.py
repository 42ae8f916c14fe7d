"""looking-inside.md: for a query that a mend lets go on, a preview has the counts of its merged diff. Three begin to wait only after their program has failed.
`cheap` is registered then, and would be a runaway over the rows before the failure. `dear` is too, and needs many quotas of work for the rows that have come since.
`moved` reads a view that a revision points at the failed program."""
from kit import *

NETWORK = """[sources.s]\nschema = 's.dl'\n[programs.p]\nrules = ['s.dl', 'p.dl']\ninputs.e = 's.e'\nmemory = '8MiB'
[views]\no = { from = 'p.o', public = true }\nmoved = { from = '%s', public = true }\n[quotas.default]\nwork = 100000\n"""
PROGRAM = ".input e .decl o, n(x: number) .output o n(0) :- e(%d). n(x + 1) :- n(x). o(x) :- e(x), x >= 0, !n(-1).\n"
RULES = {"cheap": "a(x) :- o(x), x = 1. a(x) :- o(x), x > 5000, n = range(0, 100000000), n * (n + x) = 1.", "dear": "a(x) :- o(x), o(y), x * y = x + y + 1."}
with Cluster({"network.toml": NETWORK % "s.f", "s.dl": ".decl e, f(x: number)\n", "p.dl": PROGRAM % -1}) as c:
    register = lambda tenant, rules: c.register(tenant, "q", f".decl a(x: number) .output a {rules}")
    read = lambda tenant: c.call(f"tenant:{tenant}", "GET", f"/v1/queries/q/answer?at_least=s:{position}")[0]
    apply = lambda *flags: c.cli("apply", c.folder / "network.toml", *flags)
    register("moved", "a(x) :- moved(x).")
    position = c.write("s", insert={"e": [[9999]], "f": [[0], [1], [7000], [7001]]})
    assert read("moved") == 200
    position = c.write("s", insert={"e": [[x] for x in range(-1, 1500)]}, delete={"e": [[9999]]})
    assert wait_for(lambda: c.call("operator", "GET", "/v1/status")[1]["programs"][0].get("failure"), 60)
    position = c.write("s", insert={"f": [[2], [7002]]})
    assert read("moved") == 200
    c.define({"network.toml": NETWORK % "p.o"})
    assert apply().returncode == 0
    for tenant, rules in RULES.items():
        register(tenant, rules)
    # A preview is of the latest cut. `why` answers 410 at a cut that lacks the query.
    latest = lambda: c.call("operator", "GET", "/v1/relations/s/f")[1]["cursor"]
    assert wait_for(lambda: c.call("tenant:dear", "POST", "/v1/queries/q/why", {"row": [0], "cursor": latest()})[0] == 409, 60)
    c.define({"p.dl": PROGRAM % -2})
    preview = json.loads(apply("--preview").stdout)
    assert apply().returncode == 0 and read("cheap") == read("dear") == read("moved") == 200
    counts = [(it["tenant"], it["inserts"], it["deletes"]) for it in preview["queries"]]
    (holds if counts == [("cheap", 1, 0), ("dear", 2, 0), ("moved", 1497, 3)] and not preview.get("broken") else broken)(f"the preview is {preview}")
