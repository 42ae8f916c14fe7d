"""looking-inside.md: a preview lists a query as broken if it would outgrow a quota, or is beyond one that the network lowers. One has grown by many
cuts, each within a lowered `work`, and goes on growing after the apply."""
from kit import *

NETWORK = "[sources.s]\nschema = 's.dl'\n[views.v]\nfrom = 's.e'\npublic = true\n[quotas.t]\nwork = %d\n"
with Cluster({"network.toml": NETWORK % 110_000, "s.dl": ".decl e(x: number)"}) as c:
    grow = lambda x: c.call("tenant:t", "GET", f"/v1/queries/q/answer?at_least=s:{c.write('s', insert={'e': [[x]]})}")[0]
    apply = lambda *flags: c.cli("apply", c.folder / "network.toml", *flags)
    c.register("t", "q", ".decl a(x: number) .output a a(x) :- v(x), n = range(0, 20000), n * (n + x + 1) = 0.")
    assert all(grow(x) == 200 for x in range(100))
    c.define({"network.toml": NETWORK % 100_000})
    preview = json.loads(apply("--preview").stdout)
    assert apply().returncode == 0 and grow(100) == 200
    (broken if preview.get("broken") else holds)(f"the preview is {preview}")
