#!/usr/bin/env python3
"""Makes the folder of `test_expressions_regain_their_meaning.py`: `make_fixture_of_0_8.py BINARY`, with 0.8.0.

`served.json` has an answer of each query, with its cursor. The query `acked` has acknowledged its own.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))

from harness import Cluster, eventually
from harness.steps import failure
from harness.stored import RETENTION, pack

SCHEMA = ".decl vm(id: symbol, doc: symbol) .decl disk(id: symbol, slot: number, bytes: number)\n"
UNTAGGED = 'vm(id, d), "Owner" != json_keys(d, "/Tags")'
# Each program has one output, `o`, which is a view of its name.
PROGRAMS = {
    "untagged": UNTAGGED,
    "tagged": 'vm(id, d), "Owner" = json_keys(d, "/Tags"), coalesce(json_text(d, "/Name"), "") != ""',
    "huge": "vm(id, _), coalesce(sum b : { disk(id, _, b) }, -1) = -1",
}
QUERIES = {name: f"{name}(id)" for name in PROGRAMS} | {
    "own": UNTAGGED,
    "acked": UNTAGGED,
    "named": 'vm(id, d), "web" = coalesce(json_text(d, "/Name"), min a : { vm(a, "") })',
    "summed": 'vm(id, d), 8 = sum json_number(json_each(d, "/Sizes"), "") : { vm(id, d) }',
    "ranged": "disk(id, slot, _), slot != range(2, 9)",
}
MACHINES = [
    ["has", '{"Tags":{"Owner":"ann"},"Name":"web","Sizes":[8,8]}'],
    ["lacks", '{"Tags":{}}'],
    ["cut-off", '{"Tags":{"Owner":"ann"},"Na'],
]

NETWORK = "[sources.s]\nschema = 's.dl'\n"
NETWORK += "".join(f"[views.{name}]\nfrom = 's.{name}'\npublic = true\n" for name in ("vm", "disk"))
FILES = {"s.dl": SCHEMA}
for name, body in PROGRAMS.items():
    NETWORK += f"[programs.{name}]\nrules = ['s.dl', '{name}.dl']\ninputs = 's.*'\n"
    NETWORK += f"[views.{name}]\nfrom = '{name}.o'\npublic = true\n"
    inputs = "vm, disk" if "disk" in body else "vm"
    FILES[f"{name}.dl"] = f".input {inputs} .decl o(id: symbol) .output o\no(id) :- {body}.\n"

with Cluster(FILES | {"network.toml": NETWORK}, *RETENTION, binary=sys.argv[1]) as cluster:
    head = ".decl a(id: symbol) .output a a(id) :- "
    for name, body in QUERIES.items():
        cluster.register("t", name, f"{head}{body}.")
    cluster.register("u", "plain", f"{head}vm(id, _).")
    cluster.ok("tenant:u", "PUT", "/v1/subscriptions/all", {"queries": "*"})
    cluster.ok("tenant:u", "PUT", "/v1/queries/spaced", f". param slot: number {head}disk(id, slot, _).")
    position = cluster.write("s", insert={"vm": MACHINES, "disk": [["has", 1, 2**62]]})
    served = {it: cluster.ok("tenant:t", "GET", f"/v1/queries/{it}/answer?at_least=s:{position}") for it in QUERIES}
    cluster.ok("tenant:t", "POST", "/v1/acks", {"queries": ["acked"], "cursor": served["acked"]["cursor"]})
    # This fails the program `huge`.
    cluster.write("s", insert={"disk": [["has", 2, 2**62]]})
    eventually(lambda: failure(cluster))
    cluster.stop()
    pack(cluster, "language/format12", served)
