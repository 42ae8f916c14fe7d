"""Bug 216, during an upgrade. A program's copy has one worker of this version and one of 0.4.0, and so enumerates a `range` for a row that its own test excludes.
It is run by hand, with EARLIER_BINARY set to 0.4.0, and is expected to fail. With CONTROL=1 all hosts are upgraded."""
from kit import *

RELATIONS = ".decl span(name: symbol, n: number)\n.decl most(n: number)\n"
FILES = {"s.dl": RELATIONS, "p.dl": RELATIONS + ".input span, most .decl a(name: symbol, i: number) .output a a(s, i) :- span(s, n), most(m), n <= m, i = range(0, n).",
         "network.toml": '[sources.s]\nschema = "s.dl"\n[programs.p]\nrules = "p.dl"\nmemory = "64MiB"\nworkers = 2\ninputs.span = "s.span"\ninputs.most = "s.most"\n'
                         '[views.v]\nfrom = "p.a"\npublic = true\n'}


def outcome(position):
    status, report = c.once("operator", "GET", "/v1/status", timeout=2)
    if status == 200 and any(node["health"] == "failed" for node in report["nodes"]):
        return "has failed"
    status, answer = c.once("tenant:t", "GET", f"/v1/queries/q/answer?at_least=s:{position}", timeout=2)
    return status == 200 and answer["rows"] == [["a", 0]] and "is served"


with Cluster(FILES, "--replicas", 1, "--shards", 1, "--move-after", "5m", hosts=3, binary=os.environ["EARLIER_BINARY"]) as c:
    c.register("t", "q", ".decl q(name: symbol, i: number) .output q q(s, i) :- v(s, i).")
    hosts = [int(node["host"].rpartition(".")[2]) for node in c.nodes("program")]
    len(set(hosts)) == 2 or unclear("the workers share a host")
    c.binary = BINARY
    for host in {1, 2, 3} if os.environ.get("CONTROL") else {1, 2, 3} - {hosts[1]}:
        c.stop(host), c.launch(host)
        position = c.write("s", insert={"most": [[100]], "span": [["a", 1]]})
        wait_for(lambda: outcome(position), 60) == "is served" or unclear("the upgraded copy does not serve")
    position = c.write("s", insert={"span": [["b", 10**12]]})
    found = wait_for(lambda: outcome(position), 60)
    (holds if found == "is served" else broken)(f"after a row that the rule's test excludes, the program {found or 'is stuck'}")
