"""Promise 9: "once a later write or revision lets it be evaluated, subscribers go on". A program on two workers serves its input well within its `memory`.
One bad row makes it run away, and is deleted. Its input is then exactly what it had served, so it must go on. Argument `control`: without workers, nearly full.
`negation`: a rule with a negation, in place of a count."""
from kit import *

IS_NEGATION = "negation" in sys.argv
RULES = """.input e .input bad .decl o, k, n(x: number) .decl r(a: number, c: number) .output o
%s
n(x) :- bad(x).   n(x + 1) :- n(x).   o(x) :- n(x), x < 0.""" % (
    "k(b) :- e(_, b, _).   r(a, x) :- e(a, b, _), !k(b), x = range(0, 50).   o(a) :- r(a, _)." if IS_NEGATION else
    "o(v) :- e(a, b, _), m = count : { e(_, b, _) }, x = range(0, m), v = (a * x) % 3.")
WORKERS, STEP = 1 if "control" in sys.argv else 2, 2000 if IS_NEGATION else 1000
FILES = {"s.dl": ".decl e(a: number, b: number, s: symbol) .decl bad(x: number)\n", "p.dl": RULES, "network.toml": f"""[sources.s]\nschema = 's.dl'
[programs.p]\nrules = ['s.dl', 'p.dl']\ninputs.e = 's.e'\ninputs.bad = 's.bad'\nmemory = '8MiB'\nworkers = {WORKERS}\n[views.o]\nfrom = 'p.o'\npublic = true\n"""}

with Cluster(FILES, "--retention", "3s") as c:
    failure = lambda: c.call("operator", "GET", "/v1/status")[1]["programs"][0].get("failure")
    is_served = lambda position, seconds: c.call("tenant:t", "GET", f"/v1/queries/q/answer?at_least=s:{position}", patience=seconds, timeout=5)[0] == 200
    c.register("t", "q", ".decl a(x: number) .output a a(x) :- o(x).")
    for n in range((55 if IS_NEGATION else 140) if WORKERS > 1 else (48 if IS_NEGATION else 96)):
        if not is_served(c.write("s", insert={"e": [[i, i if IS_NEGATION else i // 100, ""] for i in range(n * STEP, (n + 1) * STEP)]}), 10):
            unclear(f"it failed as it grew, at {n}: {failure()}")
    time.sleep(3)
    lines = c.call("operator", "GET", "/metrics")[1].splitlines()
    used = max(int(line.split()[-1]) for line in lines if line.startswith("cutwater_program_memory_bytes")) / (8 << 20)
    c.write("s", insert={"bad": [[0]]})
    if not wait_for(failure, 60):
        unclear("the program did not fail")
    if is_served(c.write("s", delete={"bad": [[0]]}), 20):
        holds(f"it goes on, at {used:.0%} of its memory")
    broken(f"it served this very input with {used:.0%} of its memory, and 20 s after the bad row's deletion it has still failed: {failure()}")
