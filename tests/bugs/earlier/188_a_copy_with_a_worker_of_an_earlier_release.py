"""Bug 188, during an upgrade. A program's copy has one worker of this version and one of 0.4.0. Its rule follows 12 hops through a full mesh, so every pair is in the answer.
It is run by hand, with EARLIER_BINARY set to 0.4.0, and is expected to fail. With CONTROL=1 all hosts are upgraded."""
from kit import *

MACHINES, BODY = 64, ", ".join(f"link(x{hop}, x{hop + 1})" for hop in range(12))
FILES = {"s.dl": ".decl link(a: number, b: number)", "p.dl": f".decl link, reach(a: number, b: number) .input link .output reach reach(x0, x12) :- {BODY}.",
         "network.toml": '[sources.s]\nschema = "s.dl"\n[programs.p]\nrules = "p.dl"\nworkers = 2\ninputs.link = "s.link"\n[views.reach]\nfrom = "p.reach"\npublic = true\n'}

with Cluster(FILES, "--replicas", 1, "--shards", 1, "--move-after", "5m", hosts=3, binary=os.environ["EARLIER_BINARY"]) as c:
    def read(position):
        status, answer = c.call("tenant:t", "GET", f"/v1/queries/q/answer?at_least=s:{position}")
        return answer["rows"] if status == 200 else unclear(answer)

    c.register("t", "q", ".decl q(a: number, b: number) .output q q(a, b) :- reach(a, b).")
    hosts = [int(node["host"].rpartition(".")[2]) for node in c.nodes("program")]
    len(set(hosts)) == 2 or unclear("the workers share a host")
    c.binary = BINARY
    for host in {1, 2, 3} if os.environ.get("CONTROL") else {1, 2, 3} - {hosts[1]}:
        c.stop(host), c.launch(host)
        read(c.write("s"))
    rows = len(read(c.write("s", insert={"link": [[a, b] for a in range(MACHINES) for b in range(MACHINES)]})))
    holds("all pairs") if rows == MACHINES**2 else broken(f"{rows} rows, not {MACHINES**2}")
