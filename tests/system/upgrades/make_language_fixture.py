#!/usr/bin/env python3
"""Makes the folder of `test_changed_meaning.py`: `make_language_fixture.py BINARY`, with a binary of 0.5.0 (dcdf73f5).

Its rules negate ranges, and its sums overflow. `served.json` has an answer of each query, with its cursor.
"""

import sys
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))

from harness import Cluster
from harness.stored import RETENTION, pack

MAX = 2**63 - 1
# Each program has one input, `i`, and one output, `o`, which is a view of its name.
PROGRAMS = {
    "outside": ("s.port", "o(p) :- i(p), !(p = range(8000, 9000))."),
    "copied": ("outside.o", "o(p) :- i(p)."),
    "inside": ("s.port", "o(p) :- i(p), p = range(8000, 9000)."),
    "refused": ("s.port", "o(22). o(p / 2) :- o(p), !i(range(p + 1, p + 3))."),
    "overflowing": ("s.load", "o(1) :- sum x : { i(x) } > 1000."),
    "recovered": ("s.peak", "o(1) :- sum x : { i(x) } > 1000."),
}
OWN = "port(p), p != range(8000, 9000)"
QUERIES = {name: f"{name}(p)" for name in PROGRAMS} | {"own": OWN, "acked": OWN, "sum": "p = sum x : { load(x) }"}

NETWORK = "[sources.s]\nschema = 's.dl'\n"
NETWORK += "".join(f"[views.{name}]\nfrom = 's.{name}'\npublic = true\n" for name in ("port", "load"))
FILES = {"s.dl": ".decl port, load, peak(x: number)\n"}
for name, (source, rules) in PROGRAMS.items():
    NETWORK += f"[programs.{name}]\nrules = '{name}.dl'\ninputs.i = '{source}'\n"
    NETWORK += f"[views.{name}]\nfrom = '{name}.o'\npublic = true\n"
    FILES[f"{name}.dl"] = f".decl i, o(x: number) .input i .output o\n{rules}\n"

with Cluster(FILES | {"network.toml": NETWORK}, *RETENTION, binary=sys.argv[1]) as cluster:

    def answers(position: int) -> dict[str, Any]:
        return {it: cluster.ok("tenant:t", "GET", f"/v1/queries/{it}/answer?at_least=s:{position}") for it in QUERIES}

    for name, body in QUERIES.items():
        cluster.register("t", name, f".decl a(p: number) .output a a(p) :- {body}.")
    before = answers(cluster.write("s", insert={"port": [[22], [8080]], "load": [[5000]], "peak": [[5000]]}))
    during = answers(cluster.write("s", insert={"load": [[MAX]], "peak": [[MAX]]}))
    after = answers(cluster.write("s", delete={"peak": [[MAX]]}))
    cluster.ok("tenant:t", "POST", "/v1/acks", {"queries": ["acked"], "cursor": after["acked"]["cursor"]})
    cluster.stop()
    pack(cluster, "language/format9", {"before": before, "during": during, "after": after})
