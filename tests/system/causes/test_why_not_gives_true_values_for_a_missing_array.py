"""`why --absent` says that a generator over a missing or empty array has the value 0.

A group has no `Ipv6Ranges`, as is usual. Ask why the row that they would give is absent. In the control it has
another one.
"""

import pytest
from harness import Cluster

FILES = {
    "s.dl": ".decl grp(id: symbol, doc: json)",
    "network.toml": 'sources.s.schema = "s.dl"\nviews.grp.from = "s.grp"',
}
RULES = """.decl q(id: symbol, block: symbol) .output q
q(id, json_text(r, "/CidrIpv6")) :- grp(id, doc), r = json_each(doc, "/Ipv6Ranges")."""


@pytest.mark.bug(1036)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_why_not_gives_true_values_for_a_missing_array(trigger):
    with Cluster(FILES) as cluster:
        cluster.write("s", insert={"grp": [["sg", {} if trigger else {"Ipv6Ranges": [{"CidrIpv6": "fd00::/8"}]}]]})
        cluster.ok("operator", "PUT", "/v1/queries/q", RULES)
        assert ["sg", "::/0"] not in cluster.ok("operator", "GET", "/v1/queries/q/answer")["rows"]
        nodes = cluster.ok("operator", "POST", "/v1/queries/q/why", {"row": ["sg", "::/0"], "absent": True})["nodes"]
        tests = [(it["text"], it["values"]) for it in nodes if it["kind"] == "failed_test"]
        assert not [test for test in tests if 0 in test[1]], tests
