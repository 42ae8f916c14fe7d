"""Promise 7: a tenant that exceeds its quota harms only itself. A tenant registers a query that its evaluator ends for `work` within seconds.
A preview that begins in those seconds goes on evaluating it. With the argument `control` it begins once the query has been ended."""
from kit import *

NETWORK = "[sources.s]\nschema = 's.dl'\n[programs.p]\nrules = 'p.dl'\ninputs.e = 's.e'\n[views.v]\nfrom = 'p.o'\npublic = true\n[quotas.t]\nwork = 100_000_000\n"
PROGRAM = ".decl e, o(x: number) .input e .output o o(x) :- e(x), x >= %d."
with Cluster({"network.toml": NETWORK, "s.dl": ".decl e(x: number)", "p.dl": PROGRAM % 0}) as c:
    c.register("good", "q", ".decl a(x: number) .output a a(x) :- v(x).")
    position = c.write("s", insert={"e": [[x] for x in range(1000)]})
    assert c.call("tenant:good", "GET", f"/v1/queries/q/answer?at_least=s:{position}")[0] == 200
    c.define({"p.dl": PROGRAM % 1})
    c.register("t", "q", ".decl a(x: number) .output a a(x) :- v(x), v(y), v(z), v(w), x * y + z * w + x * w + y * z = -1 - x * z.")
    began = time.time()
    is_ended = lambda: c.call("tenant:t", "GET", "/v1/queries/q/answer")[0] == 409
    assert "control" not in sys.argv or is_ended()
    time.sleep(0.2)
    try:
        preview = c.cli("apply", c.folder / "network.toml", "--preview", timeout=100)
    except subprocess.TimeoutExpired:
        assert is_ended()
        broken("no preview in 100 s, though the query has long been ended")
    (holds if preview.returncode == 0 else broken)(f"after {time.time() - began:.1f} s: {preview.stdout} {preview.stderr[-300:]}")
