"""0.6.0 counted a row once for each number of a range. No subscriber keeps such a count."""

import os

import pytest
from harness import BINARY, Cluster, eventually

EARLIER = os.environ.get("EARLIER_BINARY", "")
COUNT = "n = count : { open(_, range(20, 24)) }"
FILES = {
    "network.toml": """
        sources.s.schema = "s.dl"
        programs.p = { rules = "p.dl", inputs.open = "s.open" }
        views.open = { from = "s.open", public = true }
        views.total = { from = "p.total", public = true }
    """,
    "s.dl": ".decl open(vm: number, port: number)",
    "p.dl": ".decl open(vm: number, port: number) .input open "
    f".decl total(n: number) .output total total(n) :- {COUNT}.",
}
QUERIES = {"own": COUNT, "behind": "total(n)", "named": "n = count : { open(_, p), p = range(20, 24) }"}


@pytest.mark.bug(495)
@pytest.mark.skipif(not EARLIER, reason="EARLIER_BINARY is not set")
def test_only_the_cursors_behind_a_counted_range_are_gone():
    def answers():
        return [cluster.ok("tenant:t", "GET", f"/v1/queries/{query}/answer?at_least=s:1") for query in QUERIES]

    def resume(query, answer):
        def attempt():
            with cluster.open("tenant:t", "GET", f"/v1/watch?queries={query}&after={answer['cursor']}") as watch:
                return watch.status != 503 and watch.status

        return answer["rows"], eventually(attempt)

    with Cluster(FILES, "--shards", 1, binary=EARLIER) as cluster:
        for name, body in QUERIES.items():
            cluster.register("t", name, f".decl a(n: number) .output a a(n) :- {body}.")
        cluster.write("s", insert={"open": [[1, 21], [1, 22]]})
        old, new, cluster.binary = answers(), None, BINARY
        for _ in range(2):
            cluster.crash()
            cluster.start()
            fresh = answers()
            new = new or fresh
            assert list(map(resume, QUERIES, old)) == [([[2]], 410), ([[2]], 410), ([[2]], 200)]
            assert list(map(resume, QUERIES, new)) == [([[1]], 200), ([[1]], 200), ([[2]], 200)]
