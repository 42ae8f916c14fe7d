#!/usr/bin/env python3
"""Makes the folder of `test_a_cursor_is_judged_by_the_rules_of_its_time.py`: `make_fixture_of_revised_rules.py BINARY`.

The binary is 0.8.0. Each program has a view and a query of its name, which is acknowledged in the first revision.
`served.json` has the cursors of the second.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))

from harness import Cluster
from harness.steps import apply
from harness.stored import RETENTION, pack

HEAD = ".input vm .decl o(id: symbol) .output o\no(id) :- vm(id, d), "
PLAIN = HEAD + 'json_value(d, "/Tags") = "{}".\n'
# 0.8.0 also derives the machine whose document is malformed.
CORRECTED = HEAD + '"Owner" != json_keys(d, "/Tags").\n'
PROGRAMS = {
    "always": (CORRECTED,) * 2,
    "first": (CORRECTED, PLAIN),
    "second": (PLAIN, CORRECTED),
    "never": (PLAIN,) * 2,
}
MACHINES = [["has", '{"Tags":{"Owner":"ann"}}'], ["lacks", '{"Tags":{}}'], ["cut-off", '{"Tags":{"Ow']]

NETWORK = "[sources.s]\nschema = 's.dl'\n"
for name in PROGRAMS:
    NETWORK += f"[programs.{name}]\nrules = ['s.dl', '{name}.dl']\ninputs = 's.*'\n"
    NETWORK += f"[views.{name}]\nfrom = '{name}.o'\npublic = true\n"
FILES = {"s.dl": ".decl vm(id: symbol, doc: symbol)\n", "network.toml": NETWORK}
FILES |= {f"{name}.dl": rules for name, (rules, _) in PROGRAMS.items()}

with Cluster(FILES, *RETENTION, binary=sys.argv[1]) as cluster:
    cluster.write("s", insert={"vm": MACHINES})
    for name in PROGRAMS:
        cluster.register("t", name, f".decl a(id: symbol) .output a a(id) :- {name}(id).")
        answer = cluster.ok("tenant:t", "GET", f"/v1/queries/{name}/answer?at_least=s:1")
        cluster.ok("tenant:t", "POST", "/v1/acks", {"queries": [name], "cursor": answer["cursor"]})
    apply(cluster, {f"{name}.dl": rules for name, (_, rules) in PROGRAMS.items()})
    cluster.write("s", insert={"vm": [["new", '{"Tags":{}}']]})
    served = {it: cluster.ok("tenant:t", "GET", f"/v1/queries/{it}/answer?at_least=s:2")["cursor"] for it in PROGRAMS}
    cluster.stop()
    pack(cluster, "language/format12-revised", served)
