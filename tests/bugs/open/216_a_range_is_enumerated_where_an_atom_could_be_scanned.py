"""Bug 216. A query tests that the number in a view's only row is within a `range`. That range is enumerated, and the query is ended.
With CONTROL=1 it has two comparisons instead."""
from kit import *

TEST = "i >= 0, i < 4294967296" if os.environ.get("CONTROL") else "i = range(0, 4294967296)"
FILES = {"s.dl": ".decl tenant(name: symbol)\n.decl ip(i: number)\n", "network.toml": '[sources.s]\nschema = "s.dl"\n[quotas.default]\nwork = 1_000_000\n'
         + "".join(f'[views.{name}]\nfrom = "s.{name}"\npublic = true\n' for name in ("tenant", "ip"))}

with Cluster(FILES, "--replicas", 1) as c:
    c.register("t", "q", f".decl a(name: symbol, i: number) .output a a(s, i) :- tenant(s), ip(i), {TEST}.")
    for rows in {"ip": [[7]]}, {"tenant": [["a"]]}:
        status, answer = c.call("tenant:t", "GET", f"/v1/queries/q/answer?at_least=s:{c.write('s', insert=rows)}")
        if status == 409:
            broken(f"with a row in each view: {answer['detail']}")
    holds("it is served") if status == 200 and answer["rows"] == [["a", 7]] else unclear(answer)
