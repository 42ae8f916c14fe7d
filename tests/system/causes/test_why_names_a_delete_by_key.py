"""`why --absent` names the transaction that deleted a fact by its key, with a `null` in another column.

`role(acme, joe, admin)` is a fact of a relation with a key. ann deletes `role(acme, joe, null)`. In the case
`blame`, bob then deletes the whole row within the same cut, which changes nothing. In the control ann gives the
whole row.
"""

import pytest
from harness import Cluster

FILES = {
    "s.dl": ".decl role(t: symbol, user: symbol, role: symbol)",
    "network.toml": """
sources.s = { schema = "s.dl", keys.role = ["t", "user"] }
views.role = { from = "s.role", tenant_column = "t" }
""",
}
FACT = ["acme", "joe", "admin"]


@pytest.mark.bug(1160)
@pytest.mark.parametrize("case", ["alone", "blame"])
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_why_names_a_delete_by_key(trigger, case):
    with Cluster(FILES) as cluster:
        cluster.register("acme", "admins", '.decl q(user: symbol) .output q q(u) :- role(_, u, "admin").')
        anns = cluster.write("s", insert={"role": [FACT]}) + 1
        transactions = [{"meta": {"user": "ann"}, "delete": {"role": [["acme", "joe", None] if trigger else FACT]}}]
        transactions += [{"meta": {"user": "bob"}, "delete": {"role": [FACT]}}] * (case == "blame")
        cluster.ok(
            "source:s", "POST", "/v1/sources/s/batches", {"producer": "p", "seq": 1, "transactions": transactions}
        )
        answer = cluster.ok("tenant:acme", "GET", "/v1/queries/admins/answer")
        assert answer["rows"] == []

        question = {"tenant": "acme", "row": ["joe"], "absent": True, "cursor": answer["cursor"]}
        nodes = cluster.ok("operator", "POST", "/v1/queries/admins/why", question)["nodes"]
        blamed = [(node.get("position"), node.get("meta")) for node in nodes if node["kind"] == "missing"]
        assert blamed == [(anns, {"user": "ann"})], (
            f"ann deleted the fact at {anns}, but the explanation names {blamed}"
        )
