"""looking-inside.md: for a query that a mend lets go on, a preview has the counts of its merged diff. Two queries gain rows while their program has failed,
with more work than one cut may take. `long` has grown by many cuts before, and `short` by few."""
from kit import *

NETWORK = "[sources.s]\nschema = 's.dl'\n[programs.p]\nrules = 'p.dl'\ninputs.e = 's.e'\nmemory = '8MiB'\n[views.v]\nfrom = 'p.o'\npublic = true\n[views.e]\nfrom = 's.e'\npublic = true\n[quotas.default]\nwork = 100000\n"
PROGRAM = ".decl e, o, n(x: number) .input e .output o n(0) :- e(%d). n(x + 1) :- n(x). o(x) :- e(x), x >= 0, !n(-1)."
TENANTS = {"long": "x >= 0", "short": "x >= 98, x < 105"}
with Cluster({"network.toml": NETWORK, "s.dl": ".decl e(x: number)", "p.dl": PROGRAM % -1}) as c:
    read = lambda position: {c.call(f"tenant:{tenant}", "GET", f"/v1/queries/q/answer?at_least=s:{position}")[0] for tenant in TENANTS}
    apply = lambda *flags: c.cli("apply", c.folder / "network.toml", *flags)
    for tenant, bounds in TENANTS.items():
        c.register(tenant, "q", f".decl a, b(x: number) .output a b(x) :- v(x), {bounds}. a(x) :- b(x), n = range(0, 20000), n * (n + x + 1) = 0.")
    for x in range(100):
        assert read(c.write("s", insert={"e": [[x]]})) == {200}
    c.write("s", insert={"e": [[-1]]})
    assert wait_for(lambda: c.call("operator", "GET", "/v1/status")[1]["programs"][0].get("failure"), 60)
    position = c.write("s", insert={"e": [[x] for x in range(100, 150)]}, delete={"e": [[0]]})
    # A preview is of the latest cut, which has to have that write.
    c.register("witness", "q", ".decl a(x: number) .output a a(x) :- e(x).")
    assert c.call("tenant:witness", "GET", f"/v1/queries/q/answer?at_least=s:{position}")[0] == 200
    c.define({"p.dl": PROGRAM % -2})
    preview = json.loads(apply("--preview").stdout)
    assert apply().returncode == 0 and read(position) == {200}
    is_right = [(it["tenant"], it["inserts"], it["deletes"]) for it in preview["queries"]] == [("long", 50, 1), ("short", 5, 0)]
    (holds if is_right and not preview.get("broken") else broken)(f"the preview is {preview}")
