"""Rows that a revision has taken from tenants are closed to their new questions at every cut, also if the view keeps
its name.

A leak is mended by one revision, and tenant a then asks at a cursor from before. - `from`: the public view `nic` was
of `s.nic` by mistake, and is now of `s.shared`. No view has `s.nic` any more. - `reused`: the view is removed by one
revision, after which the question is refused. A later one adds a public `nic` of `s.shared`. - `explain`: `peering`
had views by `owner` and by `peer`, so `explain` was allowed. The revision removes both, and derives `peered` from
another relation. In the control the view is removed.
"""

import json

import pytest
from harness import Cluster
from harness.steps import run

SCHEMA = """.decl nic, shared(vm: symbol, note: symbol) .decl peering(owner: symbol, peer: symbol, note: symbol)
.decl link(owner: symbol, peer: symbol)
"""
RULES = SCHEMA + ".decl peered(peer: symbol, owner: symbol) .output peered .input %s peered(p, o) :- %s."
SOURCE = 'sources.s.schema = "s.dl"\n'
NIC = SOURCE + 'views.nic = { from = "s.%s", public = true }'
PEERED = (
    SOURCE
    + """programs.p = { rules = "p.dl", inputs = ["s.*"] }
views.peered = { from = "p.peered", tenant_column = "peer", explain = true }
"""
)
BY = 'views.by_%s = { from = "s.peering", tenant_column = "%s" }\n'
SECRET = "secret of b"


def apply(cluster, files):
    cluster.define(files)
    run(cluster, "apply", cluster.folder / "network.toml", "--break-queries")


@pytest.mark.bug(1166)
@pytest.mark.parametrize("case", ["trigger-from", "trigger-reused", "control"])
def test_a_view_that_has_other_contents_is_closed_at_earlier_cuts(case):
    question = {"rules": ".decl q(note: symbol) .output q q(n) :- nic(_, n)."}
    with Cluster({"s.dl": SCHEMA, "network.toml": NIC % "nic"}) as cluster:
        cursor = (
            cluster.write("s", insert={"nic": [["vm-of-b", SECRET]]})
            and cluster.ok("tenant:a", "POST", "/v1/ask", question)["cursor"]
        )
        if case != "trigger-from":
            apply(cluster, {"network.toml": SOURCE})
            assert cluster.call("tenant:a", "POST", "/v1/ask", question | {"cursor": cursor})[0] == 400
        if case != "control":
            apply(cluster, {"network.toml": NIC % "shared"})
        _, answer = cluster.call("tenant:a", "POST", "/v1/ask", question | {"cursor": cursor})
        assert SECRET not in json.dumps(answer), f"no view has `s.nic` any more, and a gets {answer['rows']}"


@pytest.mark.bug(1166)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_relation_that_no_view_has_is_closed_to_explanations(trigger):
    by_owner, by_peer = (BY % (it, it) for it in ("owner", "peer"))
    files = {
        "s.dl": SCHEMA,
        "p.dl": RULES % ("peering", "peering(o, p, _)"),
        "network.toml": PEERED + by_owner + by_peer,
    }
    with Cluster(files) as cluster:
        cluster.register("a", "q", ".decl q(owner: symbol) .output q q(o) :- peered(_, o).")
        cluster.write("s", insert={"peering": [["b", "a", SECRET]]})
        cursor = cluster.ok("tenant:a", "GET", "/v1/queries/q/answer")["cursor"]
        apply(cluster, {"p.dl": RULES % ("link", "link(o, p)"), "network.toml": PEERED + ("" if trigger else by_owner)})
        _, answer = cluster.call("tenant:a", "POST", "/v1/queries/q/why", {"row": ["b"], "cursor": cursor})
        leaked = [node["row"] for node in answer.get("nodes", []) if SECRET in json.dumps(node)]
        assert not leaked, f"nothing shows `s.peering` any more, and a gets {leaked}"
