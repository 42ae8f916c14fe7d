"""`why --absent` names the deletion of a fact, or says that it has not searched all.

A fact is deleted. Other rows of its relation then come and go. With the trigger they are more than the search has
memory for: by the tenant's quota, or by the examiner's `ulimit`.
"""

import os

import pytest
from harness import Cluster
from harness.faults import limit

FILES = {
    "s.dl": ".decl doc(t: symbol, id: number, text: symbol)",
    "network.toml": """sources.s.schema = "s.dl"
        views.doc = { from = "s.doc", tenant_column = "t", explain = true }
        quotas.t.memory = "8MiB" """,
}


@pytest.mark.bug(1420)
@pytest.mark.timeout(300)
@pytest.mark.parametrize(("asker", "megabytes"), [("tenant:t", 5), ("operator", 45)])
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_why_not_says_when_it_has_not_searched_all_deletions(trigger, asker, megabytes):
    with limit(Cluster(FILES), "-d", 300 * 1024) as cluster:
        cluster.register("t", "q", ".decl q(id: number) .output q q(id) :- doc(_, id, _).")
        cluster.write("s", insert={"doc": [["t", 0, "wanted"]]})
        deletion = cluster.write("s", delete={"doc": [["t", 0, "wanted"]]})
        for _ in range(megabytes):
            rows = {"doc": [["t", n, os.urandom(5000 if trigger else 5).hex()] for n in range(1, 101)]}
            cluster.write("s", insert=rows)
            position = cluster.write("s", delete=rows)
        cursor = cluster.ok("tenant:t", "GET", f"/v1/queries/q/answer?at_least=s:{position}")["cursor"]

        question = {"row": [0], "absent": True, "cursor": cursor} | ({"tenant": "t"} if asker == "operator" else {})
        nodes = cluster.ok(asker, "POST", "/v1/queries/q/why", question)["nodes"]
        causes = [(node.get("position"), node.get("partial", False)) for node in nodes if node["kind"] == "missing"]
        assert causes == [(None, True) if trigger else (deletion, False)], "it seems never to have been there"
