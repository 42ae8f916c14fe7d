"""One write of a tenant does not stop its source, and with it the other tenants' writes and reads.

A tenant has rows of 1 MB in a relation with a key. One write deletes them 350,000 times with a wrong value,
which changes nothing. It also inserts a row, for which the tenant may or may not have room.
"""

import os

import pytest
from harness import Cluster

FILES = {
    "db.dl": ".decl setting(t: symbol, k: number, v: symbol)",
    "network.toml": """
        sources.db = { schema = "db.dl", tenant_column = "t", keys.setting = ["t", "k"] }
        quotas.full.facts = 977
        """,
}
WRITE = "/v1/sources/db/transactions"


@pytest.mark.bug(1041)
@pytest.mark.parametrize(("tenant", "rows", "status"), [("full", 1, 429), ("a", 20, 200)], ids=["refused", "taken"])
def test_one_write_of_a_tenant_stops_no_source(tenant, rows, status):
    with Cluster(FILES) as cluster:
        write = f"tenant:{tenant}", "POST", WRITE
        for key in range(rows):
            cluster.ok(*write, {"insert": {"setting": [[tenant, key, os.urandom(500_000).hex()]]}})
        deletes = ",".join(f'["{tenant}",{number % rows},""]' for number in range(350_000))
        body = f'{{"delete":{{"setting":[{deletes}]}},"insert":{{"setting":[["{tenant}",-1,""]]}}}}'
        assert cluster.call(*write, body.encode(), patience=20)[0] == status
        assert cluster.call("tenant:b", "POST", WRITE, {"insert": {"setting": [["b", 5, ""]]}}, patience=10)[0] == 200
