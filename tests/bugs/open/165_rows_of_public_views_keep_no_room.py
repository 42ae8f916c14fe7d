"""limits.md: "the query that is growing ends". `steady` waits for a failed program and never grows, while `growing` takes its room.
The quota is `memory`, and what `steady` needs is its copy of the rows of a public view."""
from kit import *

FILES = {"network.toml": """[sources.s]\nschema = "s.dl"\n[programs.p]\nrules = ["s.dl", "p.dl"]\ninputs.e = "s.e"\nmemory = "64MiB"
[views.f]\nfrom = "s.f"\npublic = true\n[views.o]\nfrom = "p.o"\npublic = true\n[quotas.t]\nmemory = "10MB"\n""", "s.dl": ".decl e, f(x: symbol)\n",
         "p.dl": ".input e .decl o(x: symbol) .decl n(x: number) .output o n(0) :- e(\"fail\"). n(x + 1) :- n(x). o(x) :- e(x), !n(-1).\n"}
RULES = ".decl a(x: number) .output a a(strlen(s)) :- VIEW(s)."
with Cluster(FILES, "--retention", "2s") as c:
    read = lambda query, position: c.call("tenant:t", "GET", f"/v1/queries/{query}/answer?at_least=s:{position}")[0]
    rows = lambda letter, count: [[letter * 10000 + str(x)] for x in range(count)]
    for name, view in ("steady", "o"), ("growing", "f"):
        c.register("t", name, RULES.replace("VIEW", view))
    position = c.write("s", insert={"e": rows("e", 600), "f": rows("f", 100)})
    assert read("steady", position) == read("growing", position) == 200
    c.write("s", insert={"e": [["fail"]]})
    assert wait_for(lambda: c.call("operator", "GET", "/v1/status")[1]["programs"][0].get("failure"), 60)
    read("growing", c.write("s", insert={"f": rows("f", 700)}))
    position = c.write("s", delete={"e": [["fail"]]})
    outcome = {query: read(query, position) for query in ("steady", "growing")}
    (holds if outcome == {"steady": 200, "growing": 409} else broken)(outcome)
