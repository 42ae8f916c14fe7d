"""looking-inside.md: a preview lists a query as broken "if it would outgrow its tenant's quota". `steady` needs 600 rows and waits for a failed program.
A revision takes `growing` from 100 rows to 700, under a quota of 1,000. The cut before the gap is no longer kept."""
from kit import *

NETWORK = """[sources.s]\nschema = "s.dl"\n[programs.p]\nrules = ["s.dl", "p.dl"]\ninputs.e = "s.e"\nmemory = "8MiB"
[views.f]\nfrom = [%s]\npublic = true\n[views.o]\nfrom = "p.o"\npublic = true\n[quotas.t]\nrows = 1000\n"""
PROGRAM = ".input e .decl o, n(x: number) .output o n(0) :- e(%d). n(x + 1) :- n(x). o(x) :- e(x), !n(-1).\n"
FILES = {"network.toml": NETWORK % '"s.f"', "s.dl": ".decl e, f, g(x: number)\n", "p.dl": PROGRAM % -1}
ALL = ".decl a(x: number) .output a a(x) :- %s(x)."
with Cluster(FILES, "--retention", "2s") as c:
    read = lambda tenant, query, position: c.call(f"tenant:{tenant}", "GET", f"/v1/queries/{query}/answer?at_least=s:{position}")[0]
    rows = lambda count: [[x] for x in range(count)]
    preview = lambda: [(it["tenant"], it["query"]) for it in json.loads(c.cli("apply", c.folder / "network.toml", "--preview").stdout).get("broken", [])]
    c.register("t", "steady", ALL % "o")
    c.register("t", "growing", ALL % "f")
    position = c.write("s", insert={"e": rows(600), "f": rows(100), "g": rows(700)})
    assert read("t", "steady", position) == read("t", "growing", position) == 200
    position = c.write("s", insert={"e": [[-1]]})
    assert wait_for(lambda: c.call("operator", "GET", "/v1/status")[1]["programs"][0].get("failure"), 60)
    assert read("t", "growing", position) == 200
    time.sleep(10)
    c.define({"network.toml": NETWORK % '"s.f", "s.g"'})
    waiting = preview()
    c.define({"p.dl": PROGRAM % -2})
    mended = preview()
    assert c.cli("apply", c.folder / "network.toml").returncode == 0
    assert read("t", "growing", c.write("s", insert={"g": [[0]]})) == 409
    (holds if waiting == mended == [("t", "growing")] else broken)(f"broken while it waits: {waiting}; if it is mended too: {mended}")
