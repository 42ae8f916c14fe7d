"""The rows of a removed relation count against no tenant's quota `facts`, and count again when the relation returns."""

import pytest
from harness import Cluster
from harness.steps import run

NEW = ".decl new(t: symbol, x: number)"
FILES = {
    "db.dl": NEW + " .decl old(t: symbol, x: number)",
    "network.toml": """
sources.db = { schema = "db.dl", tenant_column = "t" }
views.new = { from = "db.new", tenant_column = "t" }
quotas.default.facts = 4
""",
}
WRITE = "/v1/sources/db/transactions"


def insert(cluster, x):
    return cluster.call("tenant:a", "POST", WRITE, {"insert": {"new": [["a", x]]}})[0]


@pytest.mark.bug(1054)
def test_dropped_facts_leave_a_tenants_quota():
    with Cluster(FILES) as cluster:
        cluster.ok("tenant:a", "POST", WRITE, {"insert": {"old": [["a", x] for x in range(4)]}})
        cluster.define({"db.dl": NEW})
        run(cluster, "apply", cluster.folder / "network.toml", "--drop-facts")
        assert [it["name"] for it in cluster.ok("tenant:a", "GET", "/v1/sources/db/relations")] == ["new"]
        assert cluster.ok("tenant:a", "GET", "/v1/sources/db/relations/new")["rows"] == []

        assert [insert(cluster, x) for x in range(5)] == [200, 200, 200, 200, 429]
        cluster.crash()
        cluster.launch()
        cluster.ok("tenant:a", "POST", WRITE, {"delete": {"new": [["a", x] for x in range(3)]}})
        assert len(cluster.ok("tenant:a", "GET", "/v1/sources/db/relations/new")["rows"]) == 1
        assert insert(cluster, 5) == 200

        cluster.define(FILES)
        run(cluster, "apply", cluster.folder / "network.toml")
        assert len(cluster.ok("tenant:a", "GET", "/v1/sources/db/relations/old")["rows"]) == 4
        assert insert(cluster, 6) == 429
