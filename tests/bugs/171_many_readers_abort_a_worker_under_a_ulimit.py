"""Bug 171. Under an unchanged `ulimit -d`, a program on two workers holds a small part of its quarter of the limit. Many rules read one derived relation.
One worker is killed. The program must go on, or be named. `control`: one such rule. `unlimited`: no ulimit. READERS and N may be set."""
from kit import *

READERS, N, LIMIT = 1 if "control" in sys.argv else int(os.environ.get("READERS", 32)), int(os.environ.get("N", 500_000)), 256 << 20
RULES = ".input e .decl o(x: number) .output o .decl d(a: number, b: number)   d(a, b) :- e(a, b, _).\n" + " ".join(f"o(x) :- d(a, b), x = (a + b) % {k + 2}." for k in range(READERS))
FILES = {"s.dl": ".decl e(a: number, b: number, c: number)\n", "p.dl": RULES, "network.toml": """[sources.s]\nschema = 's.dl'
[programs.p]\nrules = ['s.dl', 'p.dl']\ninputs.e = 's.e'\nworkers = 2\n[views.o]\nfrom = 'p.o'\npublic = true\n"""}

c = Cluster(FILES, "--retention", "3s", "--replicas", 1)
if "unlimited" not in sys.argv:
    c.binary = c.folder / "limited"
    c.binary.write_text(f'#!/bin/sh\nulimit -d {LIMIT >> 10}\nexec "{BINARY}" "$@"\n')
    c.binary.chmod(0o755)
with c:
    failure = lambda: c.call("operator", "GET", "/v1/status")[1]["programs"][0].get("failure")
    read = lambda position: c.call("tenant:t", "GET", f"/v1/queries/q/answer?at_least=s:{position}", patience=20, timeout=5)[0]
    c.register("t", "q", ".decl a(x: number) .output a a(x) :- o(x).")
    for n in range(0, N, 5000):
        if read(c.write("s", insert={"e": [[a, a % 77, 0] for a in range(n, n + 5000)]})) != 200:
            unclear("it failed as it grew")
    time.sleep(2)
    lines = c.call("operator", "GET", "/metrics")[1].splitlines()
    used = max(int(line.split()[-1]) for line in lines if line.startswith("cutwater_program_memory_bytes")) / (LIMIT / 4)
    c.signal(c.nodes("program")[0]["name"])
    if read(c.write("s", insert={"e": [[-1, 1, 0]]})) != 200 and not failure():
        broken(f"at {used:.0%} of its memory it has aborted {c.log().count('SIGABRT')} times in 20 s, and is not named")
    holds(f"at {used:.0%} of its memory it goes on, or is named: {failure()}")
