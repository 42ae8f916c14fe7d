"""A range's numbers find the rows of an atom by an interval, and a test compares that atom with the row in hand. The atom is now taken
for a guard, so the rule pairs every row with every row, and enumerates the range for each pair. `control`: without that test."""
from kit import *

N, TEST = 5000, "" if "control" in sys.argv else ", owner != user"
RELATIONS = ".decl lease(t: symbol, user: symbol, from: number, to: number) .decl block(t: symbol, owner: symbol, first: number, last: number)\n"
RULE = f""".decl stray(ip: number) .output stray
stray(ip) :- lease(_, user, from, to), ip = range(from, to), block(_, owner, first, last), first <= ip, ip <= last{TEST}."""
FILES = {"s.dl": RELATIONS, "network.toml": "[sources.s]\nschema = 's.dl'\n"
         + "".join(f"[views.{view}]\nfrom = 's.{view}'\ntenant_column = 't'\n" for view in ("lease", "block"))}

with Cluster(FILES, "--replicas", 1) as c:
    c.register("t", "q", RULE)
    blocks = [["t", f"u{n}", 256 * n, 256 * n + 255] for n in range(N)]
    leases = [["t", f"u{n}", 256 * n, 256 * n + 32] for n in range(N)] + [["t", "u1", 7, 8]]
    began, position = time.time(), c.write("s", insert={"block": blocks, "lease": leases})
    status, answer = c.call("tenant:t", "GET", f"/v1/queries/q/answer?at_least=s:{position}", patience=120)
    if status == 409:
        broken(f"160,000 numbers and 5,000 blocks end the query: {answer['detail']}")
    holds(f"{len(answer['rows'])} rows after {time.time() - began:.1f} s") if status == 200 else unclear(answer)
