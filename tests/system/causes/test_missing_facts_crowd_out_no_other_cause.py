"""`why --absent` lists a cause of each kind, and says so if it is cut off before any."""

import pytest
from harness import Cluster
from harness.steps import run

pytestmark = pytest.mark.bug(1090)
FILES = {
    "s.dl": ".decl route(subnet: number) .decl vm(subnet: number, port: number) .decl edge(a: number, b: number)",
    "network.toml": "sources.s.schema = 's.dl'\n"
    + "".join(f"views.{name} = {{ from = 's.{name}', public = true }}\n" for name in ("route", "vm", "edge")),
}


def test_a_failed_test_is_listed_beside_many_missing_facts():
    with Cluster(FILES) as cluster:
        rules = ".decl q(n: number) .output q q(1) :- vm(_, port), port > 1024."
        cluster.register("t", "q", rules + "".join(f" q(1) :- route({n})." for n in range(200, 210)))
        cluster.append("s", insert={"vm": [[120, 443]]})
        cluster.ok("tenant:t", "GET", "/v1/queries/q/answer")
        listed = run(cluster, "why", "q", "1", "--absent", "-t", "t").split("the likeliest causes:")
        assert "1024" in listed[1] and "missing" in listed[1], listed


def test_a_tree_that_ends_before_any_cause_says_so():
    rules = ".decl q(n: number) .output q q(0). q(n) :- edge(n, _), q(n - 1)."
    with Cluster(FILES) as cluster:
        cluster.register("t", "q", rules)
        cluster.append("s", insert={"edge": [[n, 0] for n in range(2, 151)]})
        cluster.ok("tenant:t", "GET", "/v1/queries/q/answer")
        assert "cut off before any cause" in run(cluster, "why", "q", "150", "--absent", "-t", "t")
        assert "missing s.edge(1, _)" in run(cluster, "why", "q", "150", "--absent", "-t", "t", "--limit", 10_000)
