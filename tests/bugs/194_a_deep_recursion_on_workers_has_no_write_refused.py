"""H16, bug 194: writes are refused once a program is 3 s behind and losing ground. Here it has workers, and each small write costs it a recursion of
3,000 rounds, some tenths of a second. `control`: each costs as much in one join instead."""
from kit import *

RULES = (".decl b(x: number) b(x) :- x = range(0, 1000000). item(x) :- n(x), b(i), (i * x) % 3000001 = x % 3000001." if "control" in sys.argv else
         ".decl r(x: number, i: number) r(x, 0) :- n(x). r(x, i + 1) :- r(x, i), i < 3000. item(x) :- r(x, 3000).")
FILES = {"s.dl": ".decl n(x: number)\n", "p.dl": ".input n .decl item(x: number) .output item " + RULES, "network.toml": """[sources.s]\nschema = 's.dl'
[programs.p]\nrules = ['s.dl', 'p.dl']\ninputs.n = 's.n'\nworkers = 2\n[views.item]\nfrom = 'p.item'\npublic = true\n"""}

with Cluster(FILES, "--replicas", 1) as c:
    c.register("t", "q", ".decl a(x: number) .output a a(x) :- item(x).")
    for n in (0, 1):
        began = time.time()
        assert c.call("tenant:t", "GET", f"/v1/queries/q/answer?at_least=s:{c.write('s', insert={'n': [[n]]})}")[0] == 200
    # A slow machine has longer, by what one write takes it.
    began, patience = time.time(), max(45, 80 * (time.time() - began))
    while time.time() - began < patience:
        n += 1
        status, answer = c.once("source:s", "POST", "/v1/sources/s/transactions", {"insert": {"n": [[n]]}})
        if status == 503 and "evaluation_lag" in str(answer):
            holds(f"a write is refused after {time.time() - began:.0f} s")
        time.sleep(0.02)
    lag = max(node["lag_ms"] for node in c.call("operator", "GET", "/v1/status")[1]["nodes"] if node["role"] == "program") / 1000
    (broken if lag > 15 else unclear)(f"{n} writes were taken and none refused, and the program is {lag:.0f} s behind")
