"""I9c; operations.md: subscribers go on from their cursors "whatever has restarted meanwhile, if the answers before it fit the tenant's quota".
A tenant has an empty answer from program `a`, and one of 20 kB from program `b`. `saved_answers` is 30 kB. `a` fails, then `b` fails, and `a` is mended.
The answer that was saved while its query still went on must leave room for the one at which its subscriber waits.
With a third argument, `control`, `a` does not fail."""
from kit import *

PROGRAM = ".decl r, bad, n(x: number) .input r, bad .output n\nn(x) :- r(x).\nn(x + 1) :- n(x), bad(%d)."
FILES = {"s.dl": ".decl r, bad(x: number)", "a.dl": PROGRAM % 0, "b.dl": PROGRAM % 1,
         "network.toml": '[sources.s]\nschema = "s.dl"\n[quotas.default]\nsaved_answers = "30kB"\n' + "".join(
             f'[programs.{p}]\nrules = "{p}.dl"\nmemory = "16MiB"\ninputs = {{r = "s.r", bad = "s.bad"}}\n[views.v{p}]\nfrom = "{p}.n"\npublic = true\n' for p in "ab")}

with Cluster(FILES, "--retention", "3s") as c:
    c.register("t", "empty", ".decl q(x: number) .output q\nq(x) :- va(x), x < 0.")
    c.register("t", "q", '.decl q(x: number, s: symbol) .output q\nq(x, "%s") :- vb(x).' % ("x" * 1000))
    answer = lambda position: c.call("tenant:t", "GET", f"/v1/queries/q/answer?at_least=s:{position}")[1]

    def fail(program):
        position = c.write("s", insert={"bad": [[program]]})
        assert wait_for(lambda: c.call("operator", "GET", "/v1/status")[1]["programs"][program].get("failure"), 60)
        time.sleep(4)

    answer(c.write("s", insert={"r": [[x] for x in range(20)]}))
    if "control" not in sys.argv:
        fail(0)
    cursor = answer(c.write("s", insert={"r": [[20]]}))["cursor"]
    fail(1)
    c.write("s", delete={"bad": [[0]]})
    time.sleep(12)
    c.stop(), c.start()
    c.write("s", delete={"bad": [[1]]})
    print(*[line for line in c.log().splitlines() if "not saved" in line], sep="\n")
    for _ in range(100):
        response = c.open("tenant:t", "GET", f"/v1/watch?queries=q&after={cursor}")
        if response.status != 503:
            break
        time.sleep(0.3)
    if response.status != 200:
        broken(f"the last cursor before the failure answers {response.status}: {response.read()[:130]}")
    kind, _, document = next(event for event in events(response) if event[0] != "comment")
    holds("one merged diff") if document.get("merged") else broken(f"{kind}: {document}")
