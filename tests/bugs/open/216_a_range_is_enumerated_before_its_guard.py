"""Bug 216. A rule enumerates a `range` for a row that its own test excludes, if the test needs an unconnected atom.

So one such row fails the program, and ends a query for good. With CONTROL=1 the limit is a constant.
"""
import os

from kit import Cluster, broken, holds, wait_for

GUARD = "n <= 100" if os.environ.get("CONTROL") else "most(m), n <= m"
HEAD = ".decl answer(name: symbol, i: number)\n.output answer\nanswer(s, i) :- "
RULE = f"{HEAD}span(s, n), {GUARD}, i = range(0, n)."
RELATIONS = ".decl span(name: symbol, n: number)\n.decl most(n: number)\n"
PROGRAMS = {"alone": 1, "shared": 2}
NETWORK = '[sources.s]\nschema = "s.dl"\n[quotas.default]\nwork = 20_000_000\n' + "".join(
    f'[programs.{name}]\nrules = "p.dl"\nmemory = "64MiB"\nworkers = {workers}\n'
    'inputs.span = "s.span"\ninputs.most = "s.most"\n'
    f'[views.{name}]\nfrom = "{name}.answer"\npublic = true\n' for name, workers in PROGRAMS.items()) + "".join(
    f'[views.{name}]\nfrom = "s.{name}"\npublic = true\n' for name in ("span", "most"))
FILES = {"s.dl": RELATIONS, "p.dl": f"{RELATIONS}.input span, most\n{RULE}", "network.toml": NETWORK}
EXPECTED = (200, [["a", 0], ["a", 1], ["a", 2]])

with Cluster(FILES, "--replicas", 1) as cluster:
    def read(tenant, position, timeout=40):
        target = f"/v1/queries/q/answer?at_least=s:{position}"
        status, answer = cluster.once(f"tenant:{tenant}", "GET", target, timeout=timeout)
        return status, sorted(answer["rows"]) if status == 200 else answer

    def outcome(name, position):
        nodes = cluster.call("operator", "GET", "/v1/status")[1]["nodes"]
        if any(node["name"].startswith(name) and node["health"] == "failed" for node in nodes):
            return "has failed"
        return read(name, position, timeout=2) == EXPECTED and "is served"

    cluster.register("direct", "q", RULE)
    for name in PROGRAMS:
        cluster.register(name, "q", f"{HEAD}{name}(s, i).")
    first = cluster.write("s", insert={"most": [[100]], "span": [["a", 3]]})
    assert all(read(tenant, first) == EXPECTED for tenant in ["direct", *PROGRAMS])
    second = cluster.write("s", insert={"span": [["b", 10**12]]})

    problems = [f"the program `{name}` {found or 'is stuck'}" for name in PROGRAMS
                if (found := wait_for(lambda name=name: outcome(name, second), 120)) != "is served"]
    if (answer := read("direct", second)) != EXPECTED:
        problems.append(f"the query answers {answer}")
    if problems:
        broken("for a row that the rule's test excludes: " + "; ".join(problems))
    holds("the excluded row cost nothing")
