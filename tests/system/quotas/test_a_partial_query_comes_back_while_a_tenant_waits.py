"""An operator's query that has failed for a moment comes back for `partial=ok`, though another tenant still waits.

The query lists the machines that a program has not approved. That program has set aside a tenant with more machines
than the quota has rows.
"""

import pytest
from harness import Cluster, wait_for

FILES = {
    "s.dl": ".decl vm(t: symbol, n: number)",
    "p.dl": ".decl vm, approved(t: symbol, n: number) .input vm .output approved"
    " approved(t, n) :- vm(t, n), n * 2 < 2000.",
    "network.toml": 'sources.s.schema = "s.dl"\nprograms.p = { rules = "p.dl", inputs.vm = "s.vm" }\n'
    'views.vm = { from = "s.vm", tenant_column = "t" }\nviews.approved = { from = "p.approved", tenant_column = "t" }\n'
    'quotas."".rows = 100',
}
RULES = ".decl q(t: symbol, n: number) .output q q(t, n) :- vm(t, n), !approved(t, n)."
BAD, STORM = {"vm": [["a", 2**63 - 1]]}, {"vm": [["b", n] for n in range(2000, 2200)]}


@pytest.mark.bug(1081)
def test_a_partial_query_comes_back_while_a_tenant_waits():
    with Cluster(FILES) as cluster:

        def answer():
            return cluster.call("operator", "GET", "/v1/queries/q/answer?partial=ok")

        cluster.write("s", insert={"vm": [["a", n] for n in range(500)] + [["b", 1000]]})
        cluster.ok("operator", "PUT", "/v1/queries/q", RULES)
        assert answer()[1]["rows"] == [["b", 1000]]
        cluster.write("s", insert=BAD)
        assert (answer()[1]["rows"], list(answer()[1]["behind"])) == ([["b", 1000]], ["a"])
        cluster.write("s", insert=STORM)
        assert answer()[1]["temporary"]
        cluster.write("s", delete=STORM)
        assert wait_for(lambda: answer()[0] == 200, 90), f"the query fits, and has not come back: {answer()}"
        assert answer()[1]["rows"] == [["b", 1000]]
