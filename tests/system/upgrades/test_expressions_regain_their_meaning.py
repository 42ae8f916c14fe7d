"""0.8.0 gave other rows for some generators and aggregates. No subscriber keeps such rows."""

import pytest
from harness import events, eventually, wait_for
from harness.steps import is_served
from harness.stored import Stored

# The rows that 0.8.0 served at position 1, and those of now.
CHANGED = {
    "untagged": (["cut-off", "lacks"], ["lacks"]),
    "own": (["cut-off", "lacks"], ["lacks"]),
    "acked": (["cut-off", "lacks"], ["lacks"]),
    "named": ([], ["has"]),
    "summed": ([], ["has"]),
    "huge": ([], ["has"]),
}
SAME = {"tagged": (["has"], ["has"]), "ranged": (["has"], ["has"])}


def ids(answer):
    return sorted(name for [name] in answer["rows"])


def resume(cluster, query, cursor):
    def attempt():
        with cluster.open("tenant:t", "GET", f"/v1/watch?queries={query}&after={cursor}") as watch:
            return watch.status != 503 and watch.status

    return eventually(attempt)


@pytest.mark.bug(1023)
def test_only_the_cursors_behind_a_corrected_rule_are_gone():
    with Stored("language/format12") as cluster:
        assert wait_for(lambda: is_served(cluster, 2, "huge")), "the program that had failed has not come back"
        old = cluster.served
        new = {it: cluster.ok("tenant:t", "GET", f"/v1/queries/{it}/answer?at_least=s:2") for it in old}
        assert {query: (ids(old[query]), ids(new[query])) for query in old} == CHANGED | SAME
        for restarts in range(2):
            if restarts:
                cluster.crash()
                cluster.start()
            for query in old:
                assert resume(cluster, query, old[query]["cursor"]) == (410 if query in CHANGED else 200), query
                assert resume(cluster, query, new[query]["cursor"]) == 200, query
            assert resume(cluster, "acked", "acked") == 410


@pytest.mark.bug(1022)
def test_a_stored_query_with_a_spaced_param_can_only_be_read():
    with Stored("language/format12") as cluster:
        for restarts in range(2):
            if restarts:
                cluster.crash()
                cluster.start()
            for method, path, body in [("GET", "answer", None), ("POST", "why", {"row": ["has"]})]:
                status, refusal = cluster.call("tenant:u", method, f"/v1/queries/spaced/{path}", body)
                assert (status, refusal.get("code")) == (409, "has_parameters")
            request = {"args": {"slot": 1}, "at_least": {"s": 2}}
            assert cluster.ok("tenant:u", "POST", "/v1/queries/spaced/read", request)["rows"] == [["has"]]
            with cluster.open("tenant:u", "GET", "/v1/subscriptions/all/events") as stream:
                first = next(event for _, _, event in events(stream) if event and "changes" in event)
            assert list(first["changes"]) == ["plain"]
        assert "panicked" not in cluster.log()
