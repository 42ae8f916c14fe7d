"""A rule parses a document once, however many new rows join it.

One account has a document of 400 kB. A program and a query each have the plainest join with it. The control writes
the machines first.
"""

import json

import pytest
from harness import Cluster, events
from harness.steps import read, run

DECLARATIONS = ".decl account(id: symbol, doc: json) .decl vm(account: symbol, id: number)\n"
RULE = """.decl placed(vm: number, region: symbol) .output placed
placed(v, r) :- account(a, d), vm(a, v), r = json_text(d, "/Region")."""
FILES = {
    "network.toml": """sources.s.schema = "s.dl"
        programs.p = { rules = "p.dl", inputs = "s.*" }
        views.result = { from = "p.placed", public = true }
        views.vm = { from = "s.vm", tenant_column = "account" }
        views.account = { from = "s.account", tenant_column = "id" }""",
    "s.dl": DECLARATIONS,
    "p.dl": DECLARATIONS + ".input account, vm\n" + RULE,
}
ROLES = [{"Name": f"role-{n:06}", "Arn": "arn:aws:iam::123456789012:role/x"} for n in range(6250)]
MACHINES = 10_000


@pytest.mark.bug(1049)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_rule_parses_a_document_once_however_many_rows_join_it(trigger):
    writes = [{"account": [["t", {"Region": "eu-1", "Roles": ROLES}]]}, {"vm": [["t", n] for n in range(MACHINES)]}]
    first, second = writes if trigger else reversed(writes)
    with Cluster(FILES) as cluster:
        cluster.register("u", "q", ".decl a(n: number) .output a a(n) :- n = count : { result(_, _) }.")
        cluster.register("t", "q", RULE)
        position = cluster.write("s", insert=first)
        watch = events(cluster.open("tenant:t", "GET", f"/v1/watch?queries=q&at_least=s:{position}", timeout=120))
        assert next(kind for kind, _, _ in watch if kind != "comment") == "snapshot"

        position = cluster.write("s", insert=second)
        kind, document = next((kind, it) for kind, _, it in watch if kind in ("diff", "error"))
        assert read(cluster, position, tenant="u", patience=120)[1]["rows"] == [[MACHINES]]
        work = max(it["work"] for it in json.loads(run(cluster, "profile", "p", "--json"))["relations"])

    outcome = {"the watch got": document.get("detail", kind), "the program's work is small": work < 20_000_000}
    assert outcome == {"the watch got": "diff", "the program's work is small": True}, f"{work} units of work"
