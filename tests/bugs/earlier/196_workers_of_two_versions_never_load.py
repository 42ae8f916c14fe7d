"""upgrading.md: "Hosts change their version one at a time, while clients go on writing and watching."
A program has the rules whose wiring has changed between releases, and each copy has workers of two versions.
It is run by hand before a release, with EARLIER_BINARY set to each release from which hosts may be upgraded."""
from kit import *

RULES = """.decl a, b, kept, counted, out(n: number) .decl edge, path(from: number, to: number) .input a, b .output out
kept(n) :- a(n), !b(n).
out(n) :- kept(n).
out(x) :- kept(n), x = range(n, n + 2).
out(x) :- kept(n), n > 5, x = range(n, n + 3).
counted(c) :- c = count : { a(_) }.
out(x) :- counted(c), x = range(0, c).
edge(n, n + 1) :- a(n).
edge(n + 1, n + 2) :- a(n).
path(x, y) :- edge(x, y).
path(x, z) :- path(x, y), path(y, z), path(x, _).
out(z) :- edge(x, y), edge(y, z), path(x, w), edge(_, w).
"""
FILES = {
    "s.dl": ".decl a, b(n: number)\n",
    "p.dl": RULES,
    "network.toml": '[sources.s]\nschema = "s.dl"\n[programs.p]\nrules = "p.dl"\nworkers = 2\ninputs.a = "s.a"\ninputs.b = "s.b"\n'
                    '[views.v]\nfrom = "p.out"\npublic = true\n',
}
written = []


def check(when):
    written.append(100 * len(written) + 100)
    position = c.write("s", insert={"a": [written[-1:]]})
    status, body = c.call("tenant:t", "GET", f"/v1/queries/q/answer?at_least=s:{position}", patience=10)
    expected = [[n] for n in [*range(len(written)), *(n + step for n in written for step in range(3))]]
    if status != 200 or sorted(body["rows"]) != expected:
        broken(f"{when}, an answer gets {status} {body}")


def are_workers_healthy():
    status, body = c.once("operator", "GET", "/v1/status")
    return status == 200 and all(node["health"] == "healthy" for node in body["nodes"] if node["role"] == "program")


with Cluster(FILES, "--gateways", 2, "--shards", 1, hosts=6, binary=os.environ["EARLIER_BINARY"]) as c:
    c.register("t", "q", ".decl answer(n: number)\n.output answer\nanswer(n) :- v(n).\n")
    check("at first")
    hosts = [int(c.node(f"p-{name}of2")["host"].rpartition(".")[2]) for name in ("0-1", "1-2", "0-2", "1-1")]
    assert len(set(hosts)) == 4
    c.binary = BINARY
    for host in hosts:
        c.stop(host), c.launch(host)
        time.sleep(4)
        if not wait_for(are_workers_healthy, 15):
            broken(f"after host {host}, a copy does not load")
        check(f"after host {host}")
    holds("every copy loads, and the answers are right")
