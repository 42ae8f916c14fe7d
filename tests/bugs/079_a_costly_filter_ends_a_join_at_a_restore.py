"""Bug 79: only a query that outgrows a quota is ended. This one joins three views of 250 rows, filters by a `match`, has one row, and no cut has taken it a quota of `work`.
The cluster is backed up and restored. `gap`: no restore; a bad row fails the program that it reads, and is deleted again. `control`: a plain restart."""
from kit import *

SIZE, VIEWS = 250, ("vm", "link", "rule")
FILES = {"s.dl": """.decl vm(t: symbol, tier: symbol, id: number, g: symbol) .decl link(t: symbol, g: symbol, id: number, h: symbol)
.decl rule(t: symbol, h: symbol, port: number) .decl bad(x: number)\n""",
         "p.dl": """.input rule, bad .decl n(x: number) .decl o(t: symbol, h: symbol, port: number) .output o
o(t, h, p) :- rule(t, h, p).   n(x) :- bad(x).   n(x + 1) :- n(x).   o("", "", x) :- n(x), x < 0.""",
         "network.toml": "[sources.s]\nschema = 's.dl'\n[quotas.default]\nwork = 1_000_000\n"
         "[programs.p]\nrules = ['s.dl', 'p.dl']\nmemory = '2MiB'\ninputs.rule = 's.rule'\ninputs.bad = 's.bad'\n"
         + "".join(f"[views.{view}]\nfrom = '{output}'\ntenant_column = 't'\n" for view, output in zip(VIEWS, ("s.vm", "s.link", "p.o")))}
QUERY = '.decl a(id: number, l: number, port: number) .output a a(id, l, port) :- vm(_, "prod", id, g), link(_, g, l, h), rule(_, h, port), match("2[0-9]", to_string(port)).'


with Cluster(FILES, "--retention", "3s") as c:
    read = lambda position: c.call("tenant:t", "GET", f"/v1/queries/q/answer?at_least=s:{position}", patience=100, timeout=8)
    c.register("t", "q", QUERY)
    for rows in ({"vm": [["t", "prod", n, "web"] for n in range(SIZE)] + [["t", "prod", -1, "db"]]},
                 {"link": [["t", "web", n, "x"] for n in range(SIZE)] + [["t", "db", 0, "y"]]},
                 {"rule": [["t", "x", 1024 + n] for n in range(SIZE)] + [["t", "y", 22]]}):
        if read(position := c.write("s", insert=rows))[0] != 200:
            holds("the query was ended by a write")
    time.sleep(6)
    if "gap" in sys.argv:
        c.write("s", insert={"bad": [[0]]})
        assert wait_for(lambda: c.call("operator", "GET", "/v1/status")[1]["programs"][0].get("failure"), 60)
        position = c.write("s", delete={"bad": [[0]]})
    else:
        assert c.cli("backup", c.folder / "backup").returncode == 0
        c.stop()
        if "control" not in sys.argv:
            shutil.rmtree(c.data())
            assert c.cli("restore", c.folder / "backup", "--data", c.data()).returncode == 0
        c.start()
    status, answer = read(position)
    if status == 409:
        broken(f"with no change of its views: {answer['detail']}")
    holds(f"it lives on: {answer['rows']}") if status == 200 else unclear(answer)
