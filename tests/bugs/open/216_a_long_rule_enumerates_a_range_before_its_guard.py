"""Bug 216. A rule of over 160 terms and operators enumerates a `range` for a row that its own test excludes, and its query is ended.
With CONTROL=1 the rule is short."""
from kit import *

OTHERS = "".join(f's != "reserved-{n}", ' for n in range(1 if os.environ.get("CONTROL") else 90))
FILES = {"s.dl": ".decl span(name: symbol, n: number)\n.decl most(n: number)\n", "network.toml": '[sources.s]\nschema = "s.dl"\n[quotas.default]\nwork = 1_000_000\n'
         + "".join(f'[views.{name}]\nfrom = "s.{name}"\npublic = true\n' for name in ("span", "most"))}

with Cluster(FILES, "--replicas", 1) as c:
    c.register("t", "q", f".decl a(name: symbol, i: number) .output a a(s, i) :- span(s, n), {OTHERS}most(m), n <= m, i = range(0, n).")
    for rows in {"most": [[100]], "span": [["a", 1]]}, {"span": [["b", 10**12]]}:
        status, answer = c.call("tenant:t", "GET", f"/v1/queries/q/answer?at_least=s:{c.write('s', insert=rows)}")
        if status == 409:
            broken(f"after {rows}: {answer['detail']}")
    holds("the excluded row cost nothing") if status == 200 and answer["rows"] == [["a", 0]] else unclear(answer)
