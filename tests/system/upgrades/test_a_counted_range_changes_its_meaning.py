"""0.6.0 counted a row once for each number of a range. No subscriber keeps such a count."""

import pytest
from harness import eventually
from harness.stored import Stored


@pytest.mark.bug(495)
def test_only_the_cursors_behind_a_counted_range_are_gone():
    def answers():
        return [cluster.ok("tenant:t", "GET", f"/v1/queries/{query}/answer?at_least=s:1") for query in queries]

    def resume(query, answer):
        def attempt():
            with cluster.open("tenant:t", "GET", f"/v1/watch?queries={query}&after={answer['cursor']}") as watch:
                return watch.status != 503 and watch.status

        return answer["rows"], eventually(attempt)

    with Stored("language/format10-counted-range") as cluster:
        queries = ["own", "behind", "named"]
        old, new = [cluster.served[query] for query in queries], answers()
        for restarts in range(2):
            if restarts:
                cluster.crash()
                cluster.start()
                answers()
            assert list(map(resume, queries, old)) == [([[2]], 410), ([[2]], 410), ([[2]], 200)]
            assert list(map(resume, queries, new)) == [([[1]], 200), ([[1]], 200), ([[2]], 200)]
