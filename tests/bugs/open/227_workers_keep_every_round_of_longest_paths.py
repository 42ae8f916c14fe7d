"""A program of longest paths over 2,500 jobs needs under 1 MiB in one process. With `workers` it must fit in 16 MiB.

CONTROL=1 leaves `workers` out.
"""

from kit import Cluster, broken, holds, os, unclear, wait_for

CHAINS, DEPTH = 5, 500
FILES = {
    "s.dl": ".decl job(id: number)\n.decl after(first: number, second: number)\n",
    "p.dl": """
.decl job(id: number)
.decl after(first: number, second: number)
.input job, after
.decl depth(job: number, steps: number)
.output depth
depth(a, 0) :- job(a).
depth(b, n + 1) :- depth(a, n), after(a, b).
depth(a, less) <= depth(a, more) :- less <= more.
""",
    "network.toml": f"""
[sources.s]
schema = "s.dl"
[programs.p]
rules = "p.dl"
inputs.job = "s.job"
inputs.after = "s.after"
memory = "16MiB"
{"" if os.environ.get("CONTROL") else "workers = 2"}
[views.depth]
from = "p.depth"
public = true
""",
}
QUERY = ".decl answer(steps: number)\n.output answer\nanswer(most) :- most = max n : depth(_, n).\n"

with Cluster(FILES) as cluster:
    cluster.register("t", "q", QUERY)
    jobs = range(CHAINS * DEPTH)
    cluster.write("s", insert={"job": [[job] for job in jobs], "after": [[job - CHAINS, job] for job in jobs[CHAINS:]]})

    def is_answered():
        code, answer = cluster.once("tenant:t", "GET", "/v1/queries/q/answer", timeout=2)
        return code == 200 and answer["rows"] == [[DEPTH - 1]]

    def failures():
        return [line for line in cluster.cli("status").stdout.splitlines() if "has failed" in line]

    if not wait_for(lambda: failures() or is_answered(), 120, 0.5):
        unclear("the program has neither answered nor failed")
    if failed := failures():
        broken(failed[0])
    holds("the program answers")
