"""H22 of tests/promises.md: a program's process takes at most a quarter more than its `memory`. limits.md now allows `memory` more than it held before the step.
A program with 200 MiB, two thirds full, meets one bad row. Its peak must stay within twice its `memory`, and 50 MiB. CONTROL=1 leaves the row out."""
import re

from kit import *

FILES = {"s.dl": ".decl n(n: number)",
         "p.dl": ".decl n, item(n: number) .input n .output item .decl far(n: number, m: number) far(x, i) :- n(x), i = range(0, x). item(x) :- n(x), x = count : { far(x, m), far(x, m + 0) }.",
         "network.toml": '[sources.s]\nschema = "s.dl"\n[programs.p]\nrules = "p.dl"\ninputs.n = "s.n"\nmemory = "200MiB"\n[views.item]\nfrom = "p.item"\npublic = true\n'}
with Cluster(FILES) as c:
    c.register("t", "q", ".decl a(n: number) .output a a(n) :- item(n).")
    metrics, size = lambda: c.call("monitor", "GET", "/metrics")[1], 200000
    while (held := max([0, *map(float, re.findall(r"^cutwater_program_memory_bytes\S* (\S+)", metrics(), re.M))]) / 2**20) < 130:
        c.call("tenant:t", "GET", f"/v1/queries/q/answer?at_least=s:{c.write('s', insert={'n': [[size := size + 1]]})}"), time.sleep(2)
    if not os.environ.get("CONTROL"):
        c.write("s", insert={"n": [[10**10]]})
        wait_for(lambda: "\ncutwater_failed_programs 1" in metrics(), 120, 0.5) or unclear("the program is not named")
    time.sleep(10)
    peak = max(int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{node['pid']}/status").read_text())[1]) >> 10 for node in c.nodes("program"))
    (broken if peak > 450 else holds)(f"it counted {held:.0f} MiB before, and its process has taken {peak} MiB")
