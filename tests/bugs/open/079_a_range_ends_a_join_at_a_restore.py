"""Bug 79: only a query that outgrows a quota is ended. This one joins three views of 60 rows, of which the first has a `range` of 50 numbers for each row.
No cut has taken it a quota of `work`. The cluster is backed up and restored. `control`: a plain restart."""
from kit import *

SIZE = 60
SCHEMA = """.decl host(t: symbol, id: number, slots: number, g: symbol)
.decl link(t: symbol, g: symbol, id: number, h: symbol) .decl rule(t: symbol, h: symbol, port: number)\n"""
FILES = {"s.dl": SCHEMA, "network.toml": "[sources.s]\nschema = 's.dl'\n[quotas.default]\nwork = 1_000_000\n"
         + "".join(f"[views.{view}]\nfrom = 's.{view}'\ntenant_column = 't'\n" for view in ("host", "link", "rule"))}
QUERY = """.decl slot(id: number, n: number, g: symbol) slot(id, n, g) :- host(_, id, slots, g), n = range(0, slots).
.decl a(id: number, n: number, l: number, port: number) .output a
a(id, n, l, port) :- slot(id, n, g), link(_, g, l, h), rule(_, h, port), match("2[0-9]", to_string(port))."""

with Cluster(FILES, "--retention", "3s") as c:
    read = lambda position: c.call("tenant:t", "GET", f"/v1/queries/q/answer?at_least=s:{position}", timeout=8)
    c.register("t", "q", QUERY)
    hosts = [["t", n, 50, "web"] for n in range(SIZE)] + [["t", -1, 1, "db"]]
    links = [["t", "web", n, "x"] for n in range(SIZE)] + [["t", "db", 0, "y"]]
    rules = [["t", "x", 1024 + n] for n in range(SIZE)] + [["t", "y", 22]]
    for rows in {"host": hosts}, *({"link": links[part::6]} for part in range(6)), {"rule": rules}:
        if read(position := c.write("s", insert=rows))[0] != 200:
            unclear(f"the query was ended by the write to {list(rows)}")
    goal = c.call("operator", "GET", "/v1/status")[1]["cut"]
    assert wait_for(lambda: c.call("operator", "GET", "/v1/status")[1]["floor"] >= goal, 60)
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
