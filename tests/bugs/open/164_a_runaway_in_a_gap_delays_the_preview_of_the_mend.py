"""Promise 7: a tenant that exceeds its quota harms only itself. While a program has failed, a tenant registers a runaway over it, which no evaluator runs.
The operator previews the mend. With the argument `delete` the tenant deletes the query meanwhile."""
import threading

from kit import *

NETWORK = "[sources.s]\nschema = 's.dl'\n[programs.p]\nrules = 'p.dl'\ninputs.e = 's.e'\nmemory = '8MiB'\n[views.v]\nfrom = 'p.o'\npublic = true\n[quotas.t]\nwork = 20_000_000\n"
PROGRAM = ".decl e, o, n(x: number) .input e .output o n(0) :- e(%d). n(x + 1) :- n(x). o(x) :- e(x), x >= 0, !n(-1)."
with Cluster({"network.toml": NETWORK, "s.dl": ".decl e(x: number)", "p.dl": PROGRAM % -1}) as c:
    c.register("good", "q", ".decl a(x: number) .output a a(x) :- v(x).")
    position = c.write("s", insert={"e": [[x] for x in range(1000)]})
    assert c.call("tenant:good", "GET", f"/v1/queries/q/answer?at_least=s:{position}")[0] == 200
    c.write("s", insert={"e": [[-1]]})
    assert wait_for(lambda: c.call("operator", "GET", "/v1/status")[1]["programs"][0].get("failure"), 60)
    c.register("t", "q", ".decl a(x: number) .output a a(x) :- v(x), v(y), v(z), v(w), x * y + z * w + x * w + y * z = -1 - x * z.")
    c.define({"p.dl": PROGRAM % -2})
    if "delete" in sys.argv:
        threading.Timer(2, c.call, ["tenant:t", "DELETE", "/v1/queries/q"]).start()
    try:
        preview = c.cli("apply", c.folder / "network.toml", "--preview", timeout=30)
    except subprocess.TimeoutExpired:
        broken("no preview in 30 s")
    (holds if preview.returncode == 0 else broken)(preview.stdout)
