"""A join does not work out the product of two arrays for rows that a test before them spares it.

40 policies have 400 resources and 400 actions each. They are joined with an alert, none of whose findings is "high".
"""

import pytest
from harness import Cluster
from harness.steps import read

FILES = {
    "s.dl": ".decl alert, policy(t: symbol, k: number, d: json)\n",
    "network.toml": """sources.s.schema = "s.dl"
views.alert = { from = "s.alert", tenant_column = "t" }
views.policy = { from = "s.policy", tenant_column = "t" }
quotas.t.work = 1_000_000
""",
}
RULE = """.decl o(k: number, r: symbol) .output o
o(k, r) :- alert(t, _, a), policy(t, k, p), f = json_each(a, "/Findings"), json_text(f, "/level") = "high",
    r = json_text(json_each(p, "/Resource"), ""), json_text(json_each(p, "/Action"), "") = json_text(f, "/action")."""


def policy(k):
    return {"Resource": [f"r{k}-{i}" for i in range(400)], "Action": [f"a{i}" for i in range(400)]}


@pytest.mark.bug(1471)
def test_a_sieve_multiplies_no_arrays_that_a_filter_spares():
    with Cluster(FILES) as cluster:
        cluster.register("t", "q", RULE)
        cluster.write("s", insert={"policy": [["t", k, policy(k)] for k in range(40)]})
        alert = ["t", 1, {"Findings": [{"level": "low", "action": "a1"}]}]
        status, answer = read(cluster, cluster.write("s", insert={"alert": [alert]}))
        assert status == 200 and answer["rows"] == [], answer
