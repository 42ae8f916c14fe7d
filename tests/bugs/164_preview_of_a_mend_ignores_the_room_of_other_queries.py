"""looking-inside.md: a preview lists a query as broken "if it would outgrow its tenant's quota", and else has the counts of its diff. While a program has failed,
its view goes from 100 rows to 600. `full` has a query of that, and one of 700 rows of a source, under a quota of 1,000. `late` registers its query during the failure."""
from kit import *

NETWORK = """[sources.s]\nschema = "s.dl"\n[programs.p]\nrules = ["s.dl", "p.dl"]\ninputs.e = "s.e"\nmemory = "8MiB"
[views.f]\nfrom = "s.f"\npublic = true\n[views.o]\nfrom = "p.o"\npublic = true\n[quotas.default]\nrows = 1000\n"""
PROGRAM = ".input e .decl o, n(x: number) .output o n(0) :- e(%d). n(x + 1) :- n(x). o(x) :- e(x), x >= 0, !n(-1).\n"
with Cluster({"network.toml": NETWORK, "s.dl": ".decl e, f(x: number)\n", "p.dl": PROGRAM % -1}) as c:
    register = lambda tenant, view: c.register(tenant, view, f".decl a(x: number) .output a a(x) :- {view}(x).")
    read = lambda tenant, query: c.call(f"tenant:{tenant}", "GET", f"/v1/queries/{query}/answer?at_least=s:{position}")[0]
    rows = lambda count: [[x] for x in range(count)]
    apply = lambda *flags: c.cli("apply", c.folder / "network.toml", *flags)
    register("full", "o"), register("full", "f"), register("early", "o")
    position = c.write("s", insert={"e": rows(100), "f": rows(700)})
    assert read("full", "o") == read("full", "f") == read("early", "o") == 200
    position = c.write("s", insert={"e": [[-1], *rows(600)]})
    assert wait_for(lambda: c.call("operator", "GET", "/v1/status")[1]["programs"][0].get("failure"), 60)
    register("late", "o"), register("late", "f")
    assert read("late", "f") == 200 and c.call("tenant:late", "DELETE", "/v1/queries/f")[0] < 300
    c.define({"p.dl": PROGRAM % -2})
    preview = json.loads(apply("--preview").stdout)
    assert apply().returncode == 0 and [read("full", "o"), read("full", "f"), read("early", "o"), read("late", "o")] == [409, 200, 200, 200]
    counts = [(it["tenant"], it["inserts"], it["deletes"]) for it in preview["queries"]]
    ended = [(it["tenant"], it["query"]) for it in preview.get("broken", [])]
    (holds if counts == [("early", 500, 0), ("late", 600, 0)] and ended == [("full", "o")] else broken)(f"the preview is {preview}")
