"""monitoring.md: `/metrics` has each metric of its table, when the table says. Nodes report these only under a `ulimit`, while the floor
is held for a subscriber, and while a copy that has failed waits for its gap. So tests/test_monitoring.py does not see them."""
from kit import *

FILES = {"s.dl": ".decl r, bad(x: number)",
         "p.dl": ".decl bad, n(x: number) .input bad .output n n(x) :- bad(x). n(x + 1) :- n(x).",
         "network.toml": '[sources.s]\nschema = "s.dl"\n[views.v]\nfrom = "s.r"\npublic = true\n[views.n]\nfrom = "p.n"\npublic = true\n'
         '[programs.p]\nrules = "p.dl"\ninputs.bad = "s.bad"\nmemory = "2MiB"\n[programs.large]\nrules = "large.dl"\ninputs.r = "s.r"\nmemory = "8GiB"\n'
         '[views.o]\nfrom = "large.o"\npublic = true\n',
         "large.dl": ".decl r, o(x: number) .input r .output o o(x) :- r(x)."}


def is_served(*names):
    status, text = c.once("operator", "GET", "/metrics")
    return status == 200 and all(f"# HELP cutwater_{name} " in text and f"\ncutwater_{name}{{node=" in text for name in names)


def is_held():
    """Resumes from the acknowledged cursor, which has the floor held once that is below it."""
    c.write("s", insert={"r": [[time.time_ns()]]})
    response = c.open("tenant:t", "GET", "/v1/watch?queries=q&after=acked")
    response.status == 200 and next(events(response))
    response.close()
    return is_served("floor_held_cut", "floor_held_seconds")


def fails_finally():
    """Has the program fail and mends it. The other copy is paused, so that the gap is some time in coming."""
    c.signal(standby := [node["name"] for node in c.nodes("program") if node["name"].startswith("p-")][-1], signal.SIGSTOP)
    c.write("s", insert={"bad": [[0]]})
    is_seen = wait_for(lambda: is_served("program_failure_is_final"), 15, 0.02)
    c.signal(standby, signal.SIGCONT)
    c.write("s", delete={"bad": [[0]]})
    return is_seen


# The gap waits for a cut, so at this pace the final failure lasts until it has been reported.
c = Cluster(FILES, "--retention", "3s", "--pace", "1s")
c.binary = c.folder / "limited"
c.binary.write_text(f'#!/bin/sh\nulimit -d {2 << 20}\nexec "{BINARY}" "$@"\n')
c.binary.chmod(0o755)
with c:
    c.register("t", "q", ".decl q(x: number) .output q q(x) :- v(x).")
    cursor = c.call("tenant:t", "GET", "/v1/queries/q/answer")[1]["cursor"]
    assert c.call("tenant:t", "POST", "/v1/acks", {"queries": ["q"], "cursor": cursor})[0] == 204
    wait_for(lambda: is_served("program_process_limit_bytes"), 30) or broken("a program's limit under a `ulimit` is not served")
    wait_for(is_held, 60, 0.5) or broken("a hold of the floor is not served")
    wait_for(fails_finally, 60, 5) or broken("a final failure is not served")
    holds("all four are served")
