"""Longest paths over jobs that each follow the 40 before them, with a lag on each link, hold a small share of the quota `rows`. The query must be answered.

CONTROL=1 has each follow the 8 before it.
"""

from kit import Cluster, broken, holds, os, time, unclear

JOBS, REACH = int(os.environ.get("JOBS", 300)), int(os.environ.get("REACH", 8 if os.environ.get("CONTROL") else 40))
FILES = {
    "s.dl": ".decl after(tenant: symbol, first: number, second: number, lag: number)\n",
    "network.toml": '[sources.s]\nschema = "s.dl"\n[views.after]\nfrom = "s.after"\ntenant_column = "tenant"\n'
    f'[quotas.default]\nrows = {os.environ.get("ROWS", 200_000)}\n',
}
QUERY = """
.decl start(job: number, time: number)
start(a, 0) :- after(_, a, _, _).
start(b, time + lag) :- start(a, time), after(_, a, b, lag).
start(a, early) <= start(a, late) :- early <= late.
.decl answer(last: number)
.output answer
answer(last) :- last = max time : start(_, time).
"""

links = [["t", a, b, 1000 + (a * 7919 + b * 104729) % 997] for b in range(JOBS) for a in range(max(0, b - REACH), b)]
starts = [0] * JOBS
for _, a, b, lag in links:
    starts[b] = max(starts[b], starts[a] + lag)
with Cluster(FILES, "--replicas", "1") as cluster:
    position = cluster.write("s", insert={"after": links})
    began = time.time()
    cluster.register("t", "q", QUERY)
    status, answer = cluster.call("tenant:t", "GET", f"/v1/queries/q/answer?at_least=s:{position}", patience=60)
    took = f"after {time.time() - began:.1f} s"
    if status == 200 and answer["rows"] == [[max(starts)]]:
        holds(f"the query is answered {took}")
    if status == 409:
        broken(f"{took}: {answer['detail']}")
    unclear(f"{status} {answer}")
