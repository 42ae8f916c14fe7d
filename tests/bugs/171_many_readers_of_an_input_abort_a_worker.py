"""Bug 171. Under an unchanged `ulimit -d`, a program on two workers holds under 1% of its quarter of the limit. Many rules read one relation that
comes out of no distinct: an input, or with `join` or `negation` a relation that one rule derives. One worker is killed. The program must go on, or be named.
`control`: one such rule. `unlimited`: no ulimit."""
from kit import *

N, LIMIT = 400_000, 256 << 20
READERS, SOURCE, DERIVED = (
    (100, "d", "d(a, b, c) :- e(a, b, c), g(b). g(x) :- x = range(0, 77).") if "join" in sys.argv else
    (64, "d", "d(a, b, c) :- e(a, b, c), !g(a). g(-5).") if "negation" in sys.argv else (48, "e", ""))
RULES = f".input e .decl o, g(x: number) .output o .decl d(a: number, b: number, c: number) {DERIVED}\n"
RULES += " ".join(f"o(x) :- {SOURCE}(a, b, _), x = (a + b) % {k + 2}." for k in range(1 if "control" in sys.argv else READERS))
FILES = {"s.dl": ".decl e(a: number, b: number, c: number)\n", "p.dl": RULES, "network.toml": """[sources.s]\nschema = 's.dl'
[programs.p]\nrules = ['s.dl', 'p.dl']\ninputs.e = 's.e'\nworkers = 2\n[views.o]\nfrom = 'p.o'\npublic = true\n"""}

c = Cluster(FILES, "--retention", "3s", "--replicas", 1)
if "unlimited" not in sys.argv:
    c.binary = c.folder / "limited"
    c.binary.write_text(f'#!/bin/sh\nulimit -d {LIMIT >> 10}\nexec "{BINARY}" "$@"\n')
    c.binary.chmod(0o755)
with c:
    failure = lambda: c.call("operator", "GET", "/v1/status")[1]["programs"][0].get("failure")
    read = lambda position, patience=100: c.call("tenant:t", "GET", f"/v1/queries/q/answer?at_least=s:{position}", patience=patience, timeout=5)[0]
    c.register("t", "q", ".decl a(x: number) .output a a(x) :- o(x).")
    for n in range(0, N, 10000):
        if read(c.write("s", insert={"e": [[a, a % 77, 0] for a in range(n, n + 10000)]})) != 200:
            unclear("it failed as it grew")
    time.sleep(2)
    c.signal(c.nodes("program")[0]["name"])
    position, has_aborted = c.write("s", insert={"e": [[-1, 1, 0]]}), lambda: "SIGABRT" in c.log()
    wait_for(lambda: has_aborted() or failure() or read(position, 5) == 200, 120) or unclear("no answer comes")
    if has_aborted():
        broken(f"it has aborted {c.log().count('SIGABRT')} times")
    holds(f"it goes on, or is named: {failure()}")
