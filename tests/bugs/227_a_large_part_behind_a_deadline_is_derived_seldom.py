"""The latest start of 22,000 jobs takes a small share of the default quota of work. The query must be answered.

A chain of stages each leads to one review, whose start is therefore put off in every sweep. The release that follows has a deadline, so
it does not move, and nor do the rollouts behind it. CONTROL=1 links only the last stage to the review. The answer is the same.
"""

from kit import Cluster, broken, holds, os, time, unclear

STAGES, ROLLOUTS = int(os.environ.get("STAGES", 2000)), int(os.environ.get("ROLLOUTS", 20000))
REVIEW, RELEASE, NEVER = -1, -2, 10**9
FILES = {
    "s.dl": ".decl after(tenant: symbol, first: number, second: number, deadline: number)\n",
    "network.toml": """
[sources.s]
schema = "s.dl"
[views.after]
from = "s.after"
tenant_column = "tenant"
""",
}
QUERY = """
.decl start(job: number, day: number)
start(0, 0).
start(b, min(day + 1, deadline)) :- start(a, day), after(_, a, b, deadline).
start(a, early) <= start(a, late) :- early <= late.
.decl answer(jobs: number, last: number)
.output answer
answer(jobs, last) :- jobs = count : start(_, _), last = max day : start(_, day).
"""

links = [["t", stage, stage + 1, NEVER] for stage in range(STAGES - 1)]
links += [["t", stage, REVIEW, NEVER] for stage in range(STAGES - 1 if os.environ.get("CONTROL") else 0, STAGES)]
links += [["t", REVIEW, RELEASE, 2], *(["t", RELEASE, STAGES + n, NEVER] for n in range(ROLLOUTS))]
with Cluster(FILES, "--replicas", "1") as cluster:
    position = cluster.write("s", insert={"after": links})
    began = time.time()
    cluster.register("t", "q", QUERY)
    status, answer = cluster.call("tenant:t", "GET", f"/v1/queries/q/answer?at_least=s:{position}", patience=120)
    took = f"after {time.time() - began:.1f} s"
    if status == 200 and answer["rows"] == [[STAGES + ROLLOUTS + 2, STAGES]]:
        holds(f"the query is answered {took}")
    if status == 409:
        broken(f"{took}: {answer['detail']}")
    unclear(f"{status} {answer}")
