"""looking-inside.md: a preview's counts are those of the diff that each subscriber would get. One tenant's query is beyond a quota that an earlier
revision lowered, and two have grown by many cuts, each within `work`. A revision takes one row from each answer, and lowers an ample quota of the last."""
from kit import *

NETWORK = """[sources.s]\nschema = 's.dl'\n[programs.p]\nrules = 'p.dl'\ninputs.e = 's.e'\n[views.v]\nfrom = 'p.o'\npublic = true
[quotas.large]\nrows = %d\n[quotas.slow]\nwork = 100000\n[quotas.slow2]\nwork = 100000\nrows = %d\n"""
PROGRAM = ".decl e, o(x: number) .input e .output o o(x) :- e(x), x >= %d."
DEAR = ", n = range(0, 20000), n * (n + x + 1) = 0"
TENANTS = {"large": "", "slow": DEAR, "slow2": DEAR}

with Cluster({"network.toml": NETWORK % (9000, 9000), "s.dl": ".decl e(x: number)", "p.dl": PROGRAM % 0}) as c:
    read = lambda tenant, position: c.call(f"tenant:{tenant}", "GET", f"/v1/queries/q/answer?at_least=s:{position}")
    apply = lambda *flags: c.cli("apply", c.folder / "network.toml", *flags)
    for tenant, rest in TENANTS.items():
        c.register(tenant, "q", f".decl a(x: number) .output a a(x) :- v(x){rest}.")
    for x in range(100):
        assert read("slow", c.write("s", insert={"e": [[x]]}))[0] == 200
    c.define({"network.toml": NETWORK % (50, 9000)})
    assert apply().returncode == 0
    c.define({"network.toml": NETWORK % (50, 8000), "p.dl": PROGRAM % 1})
    preview = json.loads(apply("--preview").stdout)
    assert apply().returncode == 0 and all(read(tenant, 100)[0] == 200 for tenant in TENANTS)
    is_right = [(it["tenant"], it["inserts"], it["deletes"]) for it in preview["queries"]] == [(tenant, 0, 1) for tenant in TENANTS]
    (holds if is_right and not preview.get("broken") else broken)(f"the preview is {preview}")
