"""With workers, the pairs that pass a range's guard all wait in memory before the range, where they used to stream through the last join.
A program that holds a few thousand rows fails for its memory. `control`: the range's bounds are constants, so nothing is its guard."""
from kit import *

N, PORTS = 3000, "range(0, 2), port = first + i" if "control" in sys.argv else "range(first, first + 2), port = i"
RULES = f""".input service, host .decl usable(port: number, zone: number) .output usable
usable(port, zone) :- service(first, need), i = {PORTS}, host(zone, room), need <= room."""
FILES = {"s.dl": ".decl service(first: number, need: number) .decl host(zone: number, room: number)\n", "p.dl": RULES, "network.toml": """[sources.s]\nschema = 's.dl'
[programs.p]\nrules = ['s.dl', 'p.dl']\ninputs.service = 's.service'\ninputs.host = 's.host'\nworkers = 2\nmemory = '128MiB'\n[views.usable]\nfrom = 'p.usable'\npublic = true\n"""}

with Cluster(FILES, "--replicas", 1) as c:
    failure = lambda: c.call("operator", "GET", "/v1/status")[1]["programs"][0].get("failure")
    is_served = lambda position: c.once("tenant:t", "GET", f"/v1/queries/q/answer?at_least=s:{position}", timeout=3)[0] == 200
    c.register("t", "q", ".decl a(n: number) .output a a(n) :- n = count : { usable(_, _) }.")
    for rows in ({"host": [[n % 3, 100 + n] for n in range(N)]}, {"service": [[2 * n, n % 100] for n in range(N)]}):
        began, position = time.time(), c.write("s", insert=rows)
        wait_for(lambda: failure() or is_served(position), 90) or unclear("no answer comes")
    if failure():
        broken(f"6,000 rows in and 18,000 out: {failure()}")
    holds(f"it is served after {time.time() - began:.1f} s")
