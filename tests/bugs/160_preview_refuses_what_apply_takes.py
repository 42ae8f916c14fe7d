"""looking-inside.md: a preview refuses a network "as `apply` would refuse it". A program on two workers counts the pairs of each group, in a small part of its memory.
A revision adds one fact to it. The preview must count that, since `apply` takes it. With `control` there are fewer rows."""
from kit import *

RULES = ".input e .decl o(x: number) .output o o(n) :- n = count : { e(a, group), e(c, group) }."
FILES = {"s.dl": ".decl e(a: number, group: number)\n", "p.dl": RULES, "network.toml": """[sources.s]\nschema = 's.dl'
[programs.p]\nrules = ['s.dl', 'p.dl']\ninputs.e = 's.e'\nmemory = '8MiB'\nworkers = 2\n[views.o]\nfrom = 'p.o'\npublic = true\n"""}
with Cluster(FILES) as c:
    c.register("t", "q", ".decl a(x: number) .output a a(x) :- o(x).")
    position = c.write("s", insert={"e": [[i, i // 100] for i in range(500 if "control" in sys.argv else 20_000)]})
    assert c.call("tenant:t", "GET", f"/v1/queries/q/answer?at_least=s:{position}")[0] == 200
    c.define({"p.dl": RULES + " o(-1)."})
    preview, applied = (c.cli("apply", c.folder / "network.toml", *flags) for flags in (["--preview"], []))
    verdict = f"the preview exits with {preview.returncode} and apply with {applied.returncode}: {preview.stderr.strip().splitlines()[-1]}"
    (holds if preview.returncode == applied.returncode else broken)(verdict)
