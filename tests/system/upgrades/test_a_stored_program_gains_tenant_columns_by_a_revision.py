"""The gaps that a tenant has had do not widen with an upgrade, and the next revision keeps it apart in all rules.

In 0.8.0 only the program's `listed` has a column for the tenant, so `t` is served its `cost` while it waits for
`listed`. Its cursor of that must last. After a revision of any part, an overflow in `cost` stops only its tenant.
"""

import pytest
from harness import eventually
from harness.steps import apply, is_served, read, status
from harness.stored import Stored


@pytest.mark.bug(445)
def test_a_stored_program_gains_tenant_columns_by_a_revision():
    def resume():
        with cluster.open("tenant:t", "GET", f"/v1/watch?queries=q&after={cluster.served['q']['cursor']}") as watch:
            return watch.status != 503 and watch.status

    def waiting():
        return [it["tenant"] for it in status(cluster)["programs"][1].get("waiting_tenants", [])]

    with Stored("language/format12-some-columns") as cluster:
        assert read(cluster, cluster.write("s", insert={"usage": [["t", 5]]}))[0] == 200 and waiting() == ["t"]
        assert eventually(resume) == 200
        cluster.write("s", delete={"vm": [["t", 2**62]]})
        eventually(lambda: not waiting())

        apply(cluster, {"network.toml": (cluster.folder / "network.toml").read_text() + "# Again.\n"})
        cluster.write("s", insert={"usage": [["bad", 2**62]]})
        position = cluster.write("s", insert={"usage": [["t", 6]]})
        assert is_served(cluster, position, timeout=2), "another tenant waits"
        assert sorted(read(cluster, position)[1]["rows"]) == [[12], [15], [18]] and waiting() == ["bad"]
