"""network-file.md: under `ulimit -d` a quarter of the limit counts as a program's `memory`. Promise 9: one that outgrows that is named, and goes on after a later write.
The limits, in MiB, are those at which a table's spare capacity, the allocator's arena and the stacks of threads each left no room."""
from kit import *

RULES = ".input bad .decl o, n(x: number) .output o   n(x) :- bad(b), x = range(0, 10000).   n(x + 10000) :- n(x).   o(x) :- n(x), x < 0."

for index, (limit, workers) in enumerate([(300, 1), (1100, 2), (128, 2)]):
    files = {"s.dl": ".decl bad(x: number)\n", "p.dl": RULES, "network.toml": f"""[sources.s]\nschema = 's.dl'
[programs.p]\nrules = ['s.dl', 'p.dl']\ninputs.bad = 's.bad'\nworkers = {workers}\n[views.o]\nfrom = 'p.o'\npublic = true\n"""}
    c = Cluster(files, "--replicas", 1, port=PORT + 1000 * index)
    c.binary = c.folder / "limited"
    c.binary.write_text(f'#!/bin/sh\nulimit -d {limit << 10}\nexec "{BINARY}" "$@"\n')
    c.binary.chmod(0o755)
    with c:
        failure = lambda: c.call("operator", "GET", "/v1/status")[1]["programs"][0].get("failure")
        aborts = lambda: [line for line in c.log().splitlines() if line.startswith("memory allocation")]
        c.register("t", "q", ".decl a(x: number) .output a a(x) :- o(x).")
        c.write("s", insert={"bad": [[0]]})
        if not wait_for(lambda: failure() or aborts(), 200) or aborts():
            broken(f"under {limit} MiB with {workers} workers it is not named: {aborts()}")
        position = c.write("s", delete={"bad": [[0]]})
        if c.call("tenant:t", "GET", f"/v1/queries/q/answer?at_least=s:{position}", patience=90, timeout=5)[0] != 200:
            broken(f"under {limit} MiB with {workers} workers it does not go on: {failure()}")
holds("it is named, and goes on")
