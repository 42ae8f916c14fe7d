"""Promise 9: rows with two symbols of 64 KiB or more each fill a packet of the workers' exchange, so one step copies them for each row, uncharged."""
from kit import *

S = ".decl a(n: number, s: symbol, t: symbol)\n"
P = S + ".input a\n.decl o(x: number, s: symbol, t: symbol)\n.output o\no(x, s, t) :- a(n, s, t), x = range(0, n).\n"
N = '[sources.s]\nschema = "s.dl"\n[programs.p]\nrules = "p.dl"\nworkers = 2\nmemory = "16MiB"\ninputs.a = "s.a"\n[views.o]\nfrom = "p.o"\npublic = true\n'
with Cluster({"network.toml": N, "s.dl": S, "p.dl": P}) as c:
    c.write("s", insert={"a": [[1000, "a" * 200_000, "b" * 200_000]]})
    wait_for(lambda: "a gap begins" in c.log(), 40)
    peak = max(int(Path(f"/proc/{n['pid']}/status").read_text().split("VmHWM:")[1].split()[0]) >> 10 for n in c.nodes("program"))
    (broken if peak > 150 else holds)(f"a worker with 16 MiB took {peak} MiB")
