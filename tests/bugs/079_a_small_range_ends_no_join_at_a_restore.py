"""Bug 79: only a query that outgrows a quota is ended. This one makes six rows of each of a view's 150 by a `range`, joins those with two more views, and filters by a `match`. It has six rows,
and no cut has taken it a quota of `work`. The cluster is backed up and restored. `control`: a plain restart."""
from kit import *

SIZE, KINDS = 150, ("vm", "pod", "job")
SCHEMA = f""".decl {", ".join(KINDS)}(t: symbol, tier: symbol, id: number, g: symbol)
.decl link(t: symbol, g: symbol, id: number, h: symbol) .decl rule(t: symbol, h: symbol, port: number)\n"""
FILES = {"s.dl": SCHEMA, "network.toml": "[sources.s]\nschema = 's.dl'\n[quotas.default]\nwork = 1_000_000\n"
         + "".join(f"[views.{view}]\nfrom = 's.{view}'\ntenant_column = 't'\n" for view in (*KINDS, "link", "rule"))}
QUERY = ".decl host(tier: symbol, id: number, g: symbol) host(tier, 6 * id + k, g) :- vm(_, tier, id, g), k = range(0, 6). "
QUERY += '.decl a(id: number, l: number, port: number) .output a a(id, l, port) :- host("prod", id, g), link(_, g, l, h), rule(_, h, port), match("2[0-9]", to_string(port)).'

with Cluster(FILES, "--retention", "3s") as c:
    read = lambda position: c.call("tenant:t", "GET", f"/v1/queries/q/answer?at_least=s:{position}", patience=100, timeout=8)
    c.register("t", "q", QUERY)
    hosts = {kind: [["t", "prod", SIZE * k + n, "web"] for n in range(SIZE)] + [["t", "prod", -1, "db"]] for k, kind in enumerate(KINDS)}
    links = [["t", "web", n, "x"] for n in range(SIZE)] + [["t", "db", 0, "y"]]
    for rows in (hosts, {"link": links}, {"rule": [["t", "x", 1024 + n] for n in range(SIZE)] + [["t", "y", 22]]}):
        if read(position := c.write("s", insert=rows))[0] != 200:
            unclear("the query was ended by a write")
    time.sleep(6)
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
