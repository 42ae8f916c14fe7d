"""looking-inside.md: a preview lists a query as broken if it is beyond a quota that the network lowers. Two have grown by many cuts.
Each cut of `within` was within the lowered `work`, and it goes on growing after the apply. Those of `beyond` were not, and it is ended."""
from kit import *

NETWORK = "[sources.s]\nschema = 's.dl'\n[views.v]\nfrom = 's.e'\npublic = true\n[quotas.within]\nwork = %d\n[quotas.beyond]\nwork = %d\n"
TENANTS = ["within", "beyond"]
with Cluster({"network.toml": NETWORK % (110_000, 110_000), "s.dl": ".decl e(x: number)"}) as c:
    read = lambda position: [c.call(f"tenant:{tenant}", "GET", f"/v1/queries/q/answer?at_least=s:{position}")[0] for tenant in TENANTS]
    grow = lambda x: read(c.write("s", insert={"e": [[x]]}))
    apply = lambda *flags: c.cli("apply", c.folder / "network.toml", *flags)
    for tenant in TENANTS:
        c.register(tenant, "q", ".decl a(x: number) .output a a(x) :- v(x), n = range(0, 20000), n * (n + x + 1) = 0.")
    assert all(grow(x) == [200, 200] for x in range(100))
    c.define({"network.toml": NETWORK % (100_000, 10_000)})
    preview = json.loads(apply("--preview").stdout)
    assert apply().returncode == 0 and grow(100) == [200, 409]
    (holds if [it["tenant"] for it in preview.get("broken", [])] == ["beyond"] else broken)(f"the preview is {preview}")
