"""limits.md: "the query that is growing ends". `steady` waits for a failed program and never grows, while `growing` takes its room.
The quota is `memory`, and what `steady` needs is texts that it has made."""
from kit import *

FILES = {"network.toml": """[sources.s]\nschema = "s.dl"\n[programs.p]\nrules = ["s.dl", "p.dl"]\ninputs.e = "s.e"\nmemory = "8MiB"
[views.f]\nfrom = "s.f"\npublic = true\n[views.o]\nfrom = "p.o"\npublic = true\n[quotas.t]\nmemory = "10MB"\n""", "s.dl": ".decl e, f(x: number)\n",
         "p.dl": ".input e .decl o, n(x: number) .output o n(0) :- e(-1). n(x + 1) :- n(x). o(x) :- e(x), !n(-1).\n"}
RULES = '.decl m(s: symbol) m(cat("%s", to_string(x))) :- VIEW(x). m(s) :- m(s), VIEW(-5). .decl a(x: number) .output a a(strlen(s)) :- m(s).' % ("x" * 10000)
with Cluster(FILES, "--retention", "2s") as c:
    read = lambda query, position: c.call("tenant:t", "GET", f"/v1/queries/{query}/answer?at_least=s:{position}")[0]
    rows = lambda count: [[x] for x in range(count)]
    for name, view in ("steady", "o"), ("growing", "f"):
        c.register("t", name, RULES.replace("VIEW", view).replace("xxxxxx", name[:6]))
    position = c.write("s", insert={"e": rows(600), "f": rows(100)})
    assert read("steady", position) == read("growing", position) == 200
    c.write("s", insert={"e": [[-1]]})
    assert wait_for(lambda: c.call("operator", "GET", "/v1/status")[1]["programs"][0].get("failure"), 60)
    read("growing", c.write("s", insert={"f": rows(700)}))
    position = c.write("s", delete={"e": [[-1]]})
    outcome = {query: read(query, position) for query in ("steady", "growing")}
    (holds if outcome == {"steady": 200, "growing": 409} else broken)(outcome)
