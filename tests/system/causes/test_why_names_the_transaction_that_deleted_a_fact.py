"""`why --absent` names the transaction that deleted a fact, and not one that changed nothing.

In a relation with a key, `role(acme, joe, admin)` is a fact. In one cut, ann deletes `role(acme, joe, viewer)`,
which is absent, so the fact stays. Then bob deletes the fact. In the control, ann's delete has another key.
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


@pytest.mark.bug(1035)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_why_names_the_transaction_that_deleted_a_fact(trigger):
    with Cluster(FILES) as cluster:
        cluster.register("acme", "admins", '.decl q(user: symbol) .output q q(u) :- role(_, u, "admin").')
        cluster.write("s", insert={"role": [["acme", "joe", "admin"]]})
        transactions = [
            {"meta": {"user": "ann"}, "delete": {"role": [["acme", "joe" if trigger else "kim", "viewer"]]}},
            {"meta": {"user": "bob"}, "delete": {"role": [["acme", "joe", "admin"]]}},
        ]
        batch = {"producer": "p", "seq": 1, "transactions": transactions}
        bobs = cluster.ok("source:s", "POST", "/v1/sources/s/batches", batch)["position"]
        cursor = cluster.ok("tenant:acme", "GET", "/v1/queries/admins/answer")["cursor"]

        question = {"tenant": "acme", "row": ["joe"], "absent": True, "cursor": cursor}
        nodes = cluster.ok("operator", "POST", "/v1/queries/admins/why", question)["nodes"]
        blamed = [(node["position"], node.get("meta")) for node in nodes if node["kind"] == "missing"]
        assert blamed == [(bobs, {"user": "bob"})], (
            f"bob deleted the fact at {bobs}, but the explanation names {blamed}"
        )


@pytest.mark.bug(1035)
@pytest.mark.parametrize("case", ["came and went later", "went twice in its cut"])
def test_it_is_the_one_after_which_the_fact_stayed_away(case):
    def write(*transactions):
        return cluster.ok("source:s", "POST", "/v1/sources/s/batches", {"transactions": transactions})

    fact = {"role": [["acme", "joe", "admin"]]}
    with Cluster(FILES) as cluster:
        cluster.register("acme", "admins", '.decl q(user: symbol) .output q q(u) :- role(_, u, "admin").')
        cluster.write("s", insert=fact)
        if case == "came and went later":
            expected = cluster.write("s", delete=fact)
            write({"insert": fact}, {"delete": fact})
        else:
            # The log is read back in windows, and the first has 256 transactions.
            expected = write({"delete": fact}, *[{}] * 300, {"insert": fact}, {"delete": fact})["position"]
        cursor = cluster.ok("tenant:acme", "GET", "/v1/queries/admins/answer")["cursor"]

        question = {"tenant": "acme", "row": ["joe"], "absent": True, "cursor": cursor}
        nodes = cluster.ok("operator", "POST", "/v1/queries/admins/why", question)["nodes"]
        assert [node["position"] for node in nodes if node["kind"] == "missing"] == [expected]
