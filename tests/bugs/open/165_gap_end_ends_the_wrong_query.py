"""Promise 9: once a failed program is mended, "subscribers go on from their cursors"; limits.md: at `rows`, "the query that is growing ends".
`steady` has 600 rows of a program's view and never grows. While that program has failed, `growing`, which reads a source, goes from 100 to 700 rows.
The quota is 1,000. It is `growing` that must end, as it does with the argument `control`, without the failure."""
from kit import *

FILES = {"network.toml": """[sources.s]\nschema = "s.dl"\n[programs.p]\nrules = ["s.dl", "p.dl"]\ninputs.e = "s.e"\nmemory = "8MiB"
[views.f]\nfrom = "s.f"\npublic = true\n[views.o]\nfrom = "p.o"\npublic = true\n[quotas.t]\nrows = 1000\n""", "s.dl": ".decl e, f(x: number)\n",
         "p.dl": ".input e .decl o, n(x: number) .output o n(0) :- e(-1). n(x + 1) :- n(x). o(x) :- e(x), !n(-1).\n"}
with Cluster(FILES) as c:
    read = lambda query, position: c.call("tenant:t", "GET", f"/v1/queries/{query}/answer?at_least=s:{position}")[0]
    rows = lambda count: [[x] for x in range(count)]
    for name, view in ("steady", "o"), ("growing", "f"):
        c.register("t", name, f".decl a(x: number) .output a a(x) :- {view}(x).")
    position = c.write("s", insert={"e": rows(600), "f": rows(100)})
    assert read("steady", position) == read("growing", position) == 200
    if "control" not in sys.argv:
        c.write("s", insert={"e": [[-1]]})
        assert wait_for(lambda: c.call("operator", "GET", "/v1/status")[1]["programs"][0].get("failure"), 60)
    read("growing", c.write("s", insert={"f": rows(700)}))
    position = c.write("s", delete={"e": [[-1]]})
    outcome = {query: read(query, position) for query in ("steady", "growing")}
    (holds if outcome["steady"] == 200 else broken)(outcome)
