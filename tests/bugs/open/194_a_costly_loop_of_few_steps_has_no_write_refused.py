"""H16, bug 194: writes are refused once a program is 3 s behind and losing ground. Here it has workers, and each small write costs it a recursion of
20 costly rounds. `burst`: one of 3,000 cheap rounds, and the first 70 writes reach it at once, as it is paused for those."""
from kit import *

IS_BURST = "burst" in sys.argv
RULES = ("r(x, i + 1) :- r(x, i), i < 3000. item(x) :- r(x, 3000)." if IS_BURST else
         "r(x, i + 1) :- r(x, i), i < 20, j = range(0, 400000), j * (x + i + 1) % 1000003 = 0. item(x) :- r(x, 20).")
FILES = {"s.dl": ".decl n(x: number)\n", "p.dl": ".input n .decl item(x: number) .output item .decl r(x: number, i: number) r(x, 0) :- n(x). " + RULES,
         "network.toml": "[sources.s]\nschema = 's.dl'\n[programs.p]\nrules = ['s.dl', 'p.dl']\ninputs.n = 's.n'\nworkers = 2\n[views.item]\nfrom = 'p.item'\npublic = true\n"}


def signal_workers(number):
    for node in c.nodes("program"):
        os.kill(node["pid"], number)


with Cluster(FILES, "--replicas", 1) as c:
    c.register("t", "q", ".decl a(x: number) .output a a(x) :- item(x).")
    assert c.call("tenant:t", "GET", f"/v1/queries/q/answer?at_least=s:{c.write('s')}")[0] == 200
    began, n = time.time(), 0
    IS_BURST and signal_workers(signal.SIGSTOP)
    while time.time() - began < 25:
        n += 1
        status, answer = c.once("source:s", "POST", "/v1/sources/s/transactions", {"insert": {"n": [[n]]}})
        if status == 503 and "evaluation_lag" in str(answer):
            holds(f"a write is refused after {time.time() - began:.0f} s")
        if IS_BURST and n == 70:
            signal_workers(signal.SIGCONT)
        time.sleep(0.02)
    lag = max(node["lag_ms"] for node in c.call("operator", "GET", "/v1/status")[1]["nodes"] if node["role"] == "program") / 1000
    (broken if lag > 15 else unclear)(f"{n} writes were taken and none refused, and the program is {lag:.0f} s behind")
