"""I2, L10: a program with `workers` gives the right answers. One rule follows a fixed number of hops through a full mesh, so every pair
of machines is in the answer. The number of paths does not fit in 64 bits.
A third argument: `crash` has a count that would wrap below zero; `control` has one hop less, so that the count fits;
`loop` has eight atoms with a `_` in a recursion instead."""
from kit import *

MACHINES, HOPS = (54, 12) if "crash" in sys.argv else (64, 11 if "control" in sys.argv else 12)
BODY = ", ".join(f"link(x{hop}, x{hop + 1})" for hop in range(HOPS))
RULES = f"reach(x0, x{HOPS}) :- {BODY}."
if "loop" in sys.argv:  # In a recursion not even a `_` is made a set again.
    MACHINES = 256
    RULES = ".decl has(a: number, kind: number, b: number) .decl ok(a: number)\nhas(a, k, b) :- link(a, b), k = range(0, 8).\n"
    RULES += f"ok(a) :- {', '.join(f'has(a, {kind}, _)' for kind in range(7 if 'control' in sys.argv else 8))}.\n"
    RULES += "has(a, 8, a) :- ok(a).\nreach(a, b) :- ok(a), link(a, b)."
FILES = {
    "s.dl": ".decl link(a: number, b: number)",
    "p.dl": f".decl link, reach(a: number, b: number) .input link .output reach\n{RULES}",
    "network.toml": '[sources.s]\nschema = "s.dl"\n[programs.p]\nrules = "p.dl"\nworkers = 2\ninputs.link = "s.link"\n'
    '[views.reach]\nfrom = "p.reach"\npublic = true\n',
}

with Cluster(FILES) as c:
    c.register("t", "q", ".decl q(a: number, b: number) .output q\nq(a, b) :- reach(a, b).")
    position = c.write("s", insert={"link": [[a, b] for a in range(MACHINES) for b in range(MACHINES)]})
    status, answer = c.once("tenant:t", "GET", f"/v1/queries/q/answer?at_least=s:{position}")
    if panics := c.log().count("deleted more often than it was inserted"):
        broken(f"the workers have panicked {panics} times, and the answer is {status}")
    if status != 200:
        unclear(f"{status}: {answer}")
    rows = len(answer["rows"])
    holds("all pairs") if rows == MACHINES**2 else broken(f"{rows} rows at {answer['positions']}, not {MACHINES**2}")
