"""limits.md: at the end of a gap a query may have the highest quota of rows that its tenant has had. While a query waits, its view goes from 100 rows to 600,
and the quota from 200 to 1,000 and back. The evaluator has nothing to do for the tenant meanwhile."""
from kit import *

NETWORK = "[sources.s]\nschema = 's.dl'\n[programs.p]\nrules = 'p.dl'\ninputs.e = 's.e'\nmemory = '8MiB'\n[views.v]\nfrom = 'p.o'\npublic = true\n[quotas.t]\nrows = %d\n"
PROGRAM = ".decl e, o, n(x: number) .input e .output o n(0) :- e(%d). n(x + 1) :- n(x). o(x) :- e(x), x >= 0, !n(-1)."
with Cluster({"network.toml": NETWORK % 200, "s.dl": ".decl e(x: number)", "p.dl": PROGRAM % -1}) as c:
    read = lambda position: c.call("tenant:t", "GET", f"/v1/queries/q/answer?at_least=s:{position}")
    apply = lambda *flags: c.cli("apply", c.folder / "network.toml", *flags)
    c.register("t", "q", ".decl a(x: number) .output a a(x) :- v(x).")
    assert read(c.write("s", insert={"e": [[x] for x in range(100)]}))[0] == 200
    position = c.write("s", insert={"e": [[x] for x in range(-1, 600)]})
    assert wait_for(lambda: c.call("operator", "GET", "/v1/status")[1]["programs"][0].get("failure"), 60)
    for rows in 1000, 200:
        c.define({"network.toml": NETWORK % rows})
        assert apply().returncode == 0
    c.define({"p.dl": PROGRAM % -2})
    preview = apply("--preview").stdout
    assert apply().returncode == 0
    status, body = read(position)
    (holds if status == 200 else broken)(f"the query answers {status} {body.get('detail', '')}, after the preview {preview}")
