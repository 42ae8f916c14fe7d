"""I9c; operations.md: subscribers go on from their cursors "if the answers before it fit the tenant's quota". As in bug 169, a program fails, is mended and fails again.
The watch also has a query `busy` that reads the source, and whose diffs exceed the quota `history` during the second failure. Nothing restarts.
With a third argument, `control`, there is no first failure."""
from kit import *

FILES = {
    "s.dl": ".decl r, bad, on(x: number)",
    "p.dl": ".decl r, bad, n(x: number) .input r, bad .output n\nn(x) :- r(x).\nn(x + 1) :- n(x), bad(_).",
    "network.toml": '[sources.s]\nschema = "s.dl"\n[programs.p]\nrules = "p.dl"\nmemory = "16MiB"\ninputs = {r = "s.r", bad = "s.bad"}\n'
    '[views.n]\nfrom = "p.n"\npublic = true\n[views.on]\nfrom = "s.on"\npublic = true\n[quotas.default]\nsaved_answers = "30kB"\nhistory = "60kB"\n',
}
with Cluster(FILES, "--retention", "20s") as c:
    for name, view in ("q", "n"), ("busy", "on"):
        c.register("t", name, '.decl q(x: number, s: symbol) .output q\nq(x, "%s") :- %s(x).' % ("x" * 1000, view))
    answer = lambda position: c.call("tenant:t", "GET", f"/v1/queries/q/answer?at_least=s:{position}")[1]

    def fail():
        c.write("s", insert={"bad": [[0]]})
        assert wait_for(lambda: "has failed" in c.cli("status").stdout, 60, 0.2)
        time.sleep(4)

    cursor = answer(c.write("s", insert={"r": [[x] for x in range(20)], "on": [[0]]}))["cursor"]
    if "control" not in sys.argv:
        fail()
        cursor = answer(c.write("s", delete={"bad": [[0]]}))["cursor"]
    fail()
    for step in range(120):
        c.write("s", delete={"on": [[step]]}, insert={"on": [[step + 1]]}), time.sleep(0.05)
    time.sleep(20)
    answer(c.write("s", delete={"bad": [[0]]}))
    response = c.open("tenant:t", "GET", f"/v1/watch?queries=q,busy&after={cursor}")
    if response.status != 200:
        broken(f"the last cursor before the failure answers {response.status}: {response.read()[:200]}")
    kind, _, document = next(event for event in events(response) if event[0] != "comment")
    holds("one merged diff") if document.get("merged") else broken(f"{kind}: {document}")
