"""The floor rises once nobody needs the history. A row costs `p` endless work, and a revision of `p` is staged while it is there.
The row is deleted and `p` recovers. The staged version must not go on loading at the cut where it was staged, and the `apply` must succeed."""
from concurrent.futures import ThreadPoolExecutor

from kit import *

NETWORK = """[sources.s]\nschema = "s.dl"\n[programs.p]\nrules = ["s.dl", "p.dl"]\ninputs.e = "s.e"\nmemory = "4MiB"
[views.o]\nfrom = "p.o"\npublic = true\n"""
PROGRAM = ".input e .decl o(x: number) .output o o(%d). o(-1) :- e(n), x = range(0, n), (x %% 7) * (x %% 7) %% 7 = 3.\n"
FILES = {"network.toml": NETWORK, "s.dl": ".decl e(x: number)\n", "p.dl": PROGRAM % 1}
with ThreadPoolExecutor() as pool, Cluster(FILES, "--retention", "1s") as c:
    status = lambda: c.call("operator", "GET", "/v1/status")[1]
    has_failed = lambda: status()["programs"][0].get("failure")
    began = time.time()
    c.write("s", insert={"e": [[2 ** 62]]})
    assert wait_for(has_failed, 120)
    limit = time.time() - began  # The staged version may take 64 times as long, so the wait below suits any machine.
    c.define({"p.dl": PROGRAM % 2})
    applied = pool.submit(c.cli, "apply", c.folder / "network.toml", timeout=600)
    assert wait_for(lambda: any(node.get("version") for node in status()["nodes"]), 60)
    c.write("s", delete={"e": [[2 ** 62]]})
    assert wait_for(lambda: not has_failed(), 120)
    goal, seconds = status()["cut"], 10 + 2 * limit
    has_risen = wait_for(lambda: status()["floor"] >= goal, seconds)
    last = status()
    if has_risen and (applied.result().returncode != 0 or status()["revision"] != 2):
        broken(f"the revision is not in force: {applied.result().stderr}")
    (holds if has_risen else broken)(f"the floor is {last['floor']} within {seconds:.0f} s of cut {goal}, held back by {last['floor_held_back_by']}")
