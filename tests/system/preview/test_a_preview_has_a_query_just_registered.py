"""A preview at the latest cut has every query whose `PUT` has been answered.

That races with the next cut, so there are many rounds.
"""

import pytest
from harness import Cluster

FILES = {
    "s.dl": ".decl e(x: number)",
    "network.toml": 'sources.s.schema = "s.dl"\nviews.e = { from = "s.e", public = true }',
}
RULES = ".decl q(x: number) .output q q(x) :- e(x)."
WRITE = {"s": {"insert": {"e": [[1]]}}}


@pytest.mark.bug(434)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_previewed_write_has_a_query_just_registered(trigger):
    with Cluster(FILES) as cluster:
        missed = 0
        for n in range(20):
            for name in "abc":
                cluster.register("t", f"{name}{n}", RULES)
            if not trigger:
                cluster.ok("tenant:t", "GET", f"/v1/queries/c{n}/answer")
            preview = cluster.ok("operator", "POST", "/v1/ask", {"suppose": WRITE})
            missed += f"c{n}" not in [it["query"] for it in preview["queries"]]
        assert not missed, f"{missed} of 20 previews lack the query"


def test_a_preview_at_a_cursor_has_no_later_query():
    with Cluster(FILES) as cluster:
        cluster.register("t", "early", RULES)
        cursor = cluster.ok("tenant:t", "GET", "/v1/queries/early/answer")["cursor"]
        cluster.register("t", "late", RULES)
        preview = cluster.ok("operator", "POST", "/v1/ask", {"suppose": WRITE, "cursor": cursor})
        assert [it["query"] for it in preview["queries"]] == ["early"]
