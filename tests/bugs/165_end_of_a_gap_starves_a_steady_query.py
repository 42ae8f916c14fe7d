"""limits.md: at `rows`, "the query that is growing ends", and "those that have grown most end"; promise 9: subscribers go on after a failure.
Three queries read a program. `steady` has 300 rows and never changes. The other two go from 100 rows to 680 while the program has failed. The quota is 1,000.
One of those two must end, and only that, as with the argument `control`, in which nothing fails."""
from kit import *

FILES = {"network.toml": """[sources.s]\nschema = "s.dl"\n[programs.p]\nrules = ["s.dl", "p.dl"]\ninputs.e = "s.e"\nmemory = "8MiB"
[views.o]\nfrom = "p.o"\npublic = true\n[quotas.t]\nrows = 1000\n""", "s.dl": ".decl e(k: number, x: number)\n",
         "p.dl": ".input e .decl o(k: number, x: number) .decl n(x: number) .output o n(0) :- e(-1, _). n(x + 1) :- n(x). o(k, x) :- e(k, x), !n(-1).\n"}
QUERIES = ["first", "second", "steady"]
with Cluster(FILES) as c:
    read = lambda position: {query: c.call("tenant:t", "GET", f"/v1/queries/{query}/answer?at_least=s:{position}")[0] for query in QUERIES}
    rows = lambda *counts: [[k, x] for k, count in enumerate(counts) for x in range(count)]
    for k, name in enumerate(QUERIES):
        c.register("t", name, f".decl a(x: number) .output a a(x) :- o({k}, x).")
    assert set(read(c.write("s", insert={"e": rows(100, 100, 300)})).values()) == {200}
    if "control" not in sys.argv:
        c.write("s", insert={"e": [[-1, 0]]})
        assert wait_for(lambda: c.call("operator", "GET", "/v1/status")[1]["programs"][0].get("failure"), 60)
    c.write("s", insert={"e": rows(680, 680)})
    position = c.write("s", delete={"e": [[-1, 0]]})
    read(position), time.sleep(1)
    outcome = read(position)
    (holds if outcome["steady"] == 200 else broken)(outcome)
