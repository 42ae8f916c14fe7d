"""Promise 9: once a later write lets a failed program be evaluated, subscribers go on. Of three hosts, two have long run under a `ulimit -d` that the program fits with ease.
The third dies. Then a bad row makes `p` run away, and is deleted. Only the operator reads `p`'s view.
`public`: the view is public. `control`: all three hosts have that ulimit."""
from kit import *

RULES = ".input bad .decl o, n(x: number) .output o   n(x) :- bad(b), x = range(0, 10000).   n(x + 10000) :- n(x).   o(x) :- n(x), x < 0."
NETWORK = """[sources.s]\nschema = 's.dl'\n[programs.p]\nrules = ['s.dl', 'p.dl']\ninputs.bad = 's.bad'\n[views.o]\nfrom = 'p.o'\n"""
FILES = {"s.dl": ".decl bad(x: number)\n", "p.dl": RULES, "network.toml": NETWORK + "public = true\n" * ("public" in sys.argv)}

with Cluster(FILES, hosts=3) as c:
    failure = lambda: c.call("operator", "GET", "/v1/status")[1]["programs"][0].get("failure")
    is_served = lambda position, seconds: c.call("operator", "GET", f"/v1/queries/q/answer?at_least=s:{position}", patience=seconds, timeout=5)[0] == 200
    assert c.call("operator", "PUT", "/v1/queries/q", ".decl a(x: number) .output a a(x) :- o(x).")[0] == 201
    roomy = wait_for(lambda: next((host for host in c.ups if any(n["program"] == "p" for n in c.nodes("program", host))), None), 30)
    c.binary = c.folder / "limited"
    c.binary.write_text(f'#!/bin/sh\nulimit -d {700 << 10}\nexec "{BINARY}" "$@"\n')
    c.binary.chmod(0o755)
    for host in {1, 2, 3} - ({roomy} if "control" not in sys.argv else set()):
        c.stop(host), c.launch(host), time.sleep(3)
    time.sleep(8)
    assert is_served(0, 20)
    c.crash(roomy)
    time.sleep(5)
    c.write("s", insert={"bad": [[0]]})
    if not wait_for(failure, 60):
        unclear("the program was not named")
    if is_served(c.write("s", delete={"bad": [[0]]}), int(os.environ.get("WAIT", 60))):
        holds("it goes on")
    broken(f"long after the bad row's deletion: {failure()}; {c.cli('status').stdout.splitlines()[-1]}")
