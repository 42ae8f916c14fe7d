"""looking-inside.md: a preview lists a query as broken "if it would outgrow its tenant's quota". One has grown by many cuts, each within `work`,
and waits for a failed program. A revision mends that, and the query goes on."""
from kit import *

NETWORK = "[sources.s]\nschema = 's.dl'\n[programs.p]\nrules = 'p.dl'\ninputs.e = 's.e'\nmemory = '8MiB'\n[views.v]\nfrom = 'p.o'\npublic = true\n[quotas.t]\nwork = 100000\n"
PROGRAM = ".decl e, o, n(x: number) .input e .output o n(0) :- e(%d). n(x + 1) :- n(x). o(x) :- e(x), x >= 0, !n(-1)."
with Cluster({"network.toml": NETWORK, "s.dl": ".decl e(x: number)", "p.dl": PROGRAM % -1}) as c:
    read = lambda position: c.call("tenant:t", "GET", f"/v1/queries/q/answer?at_least=s:{position}")[0]
    apply = lambda *flags: c.cli("apply", c.folder / "network.toml", *flags)
    c.register("t", "q", ".decl a(x: number) .output a a(x) :- v(x), n = range(0, 20000), n * (n + x + 1) = 0.")
    for x in range(100):
        assert read(c.write("s", insert={"e": [[x]]})) == 200
    position = c.write("s", insert={"e": [[-1]]})
    assert wait_for(lambda: c.call("operator", "GET", "/v1/status")[1]["programs"][0].get("failure"), 60)
    c.define({"p.dl": PROGRAM % -2})
    preview = json.loads(apply("--preview").stdout)
    assert apply().returncode == 0 and read(position) == 200
    (broken if preview.get("broken") else holds)(f"the preview is {preview}")
