"""Readers go from a replaced answer to the new one at one cut, and a refusal leaves the old query."""

import pytest
from cutwater import Client, Refused
from harness import Cluster, events, eventually
from harness.steps import ended, numbers, read, run

pytestmark = pytest.mark.bug(558)

T, S, Q = "tenant:t", "/v1/subscriptions/s", "/v1/queries/q"
OLD = ".decl q(x: number) .output q q(x) :- e(x)."
NEW = ".decl q(name: symbol, x: number) .output q q(to_string(x), x) :- e(x), x > 1."
ONE = ".decl q(x: number) .output q q(0) :- e(0)."


def start(quotas=""):
    network = f"sources.s.schema = 's.dl'\nviews.e = {{ from = 's.e', public = true }}\n{quotas}"
    return Cluster({"network.toml": network, "s.dl": ".decl e(x: number)"})


def diffs_after(cluster, cursor, count):
    """Each as what it removes, what it adds and its changes."""
    with cluster.open(T, "GET", f"{S}/events?after={cursor}") as response:
        diffs = (diff for kind, _, diff in events(response) if kind == "diff")
        return [(it.get("removed"), it.get("added"), it["changes"]) for it in (next(diffs) for _ in range(count))]


@pytest.mark.parametrize("queries", [["q"], "*"], ids=["named", "all"])
def test_a_reader_gets_one_diff_with_the_new_answer_also_in_a_replay_after_a_restart(queries):
    with start() as cluster:
        cluster.register("t", "q", OLD)
        cluster.ok(T, "PUT", S, {"queries": queries})
        cluster.ok(T, "PUT", f"{S}-without", {"queries": []})
        cursor = read(cluster, cluster.write("s", insert={"e": [[1]]}))[1]["cursor"]
        read(cluster, cluster.write("s", insert={"e": [[2]]}))
        run(cluster, "query", "add", "q", "--tenant", "t", "--replace", "--rules", NEW)
        cluster.ok(T, "GET", f"{Q}/answer")
        cluster.write("s", delete={"e": [[1], [2]]})
        expected = [
            (None, None, {"q": {"insert": [[2]], "delete": []}}),
            (["q"], ["q"], {"q": {"insert": [["2", 2]], "delete": []}}),
            (None, None, {"q": {"insert": [], "delete": [["2", 2]]}}),
        ]
        assert diffs_after(cluster, cursor, 3) == expected
        cluster.stop()
        cluster.start()
        assert diffs_after(cluster, cursor, 3) == expected
        assert [cluster.ok(T, "GET", it)["queries"] for it in (S, f"{S}-without")] == [["q"], []]


def test_only_a_request_that_asks_for_it_replaces_and_a_late_attempt_undoes_nothing():
    with start() as cluster, Client(cluster.urls(), token=cluster.token(T)) as client:
        client.add_query("q", OLD, replace=True)
        with pytest.raises(Refused) as refused:
            client.add_query("q", NEW)
        assert refused.value.code == "query_conflict"
        late = f"{Q}?replace=true&version={cluster.ok(T, 'GET', f'{Q}/version')['version']}"
        assert [cluster.call(T, "PUT", late, NEW)[0] for _ in range(2)] == [200, 200]
        client.add_query("q", OLD, replace=True)
        assert cluster.call(T, "PUT", late, NEW)[1]["code"] == "version_conflict"
        assert cluster.call(T, "PUT", f"{Q}?replace=true", "no rules")[0] == 400
        assert client.queries() == {"q": OLD}


@pytest.mark.parametrize("quota", ["queries = 1", "watched_queries = 2"])
def test_a_replacement_beyond_a_quota_leaves_the_query_in_its_subscription(quota):
    with start(f"quotas.default.{quota}") as cluster:
        cluster.register("t", "q", NEW)
        # Without a subscription, nothing of the old query is kept.
        for rules in OLD, NEW, OLD:
            cluster.ok(T, "PUT", f"{Q}?replace=true", rules)
        cluster.ok(T, "PUT", S, {"queries": ["q"]})
        cluster.ok(T, "PUT", f"{Q}?replace=true", NEW)
        status, problem = cluster.call(T, "PUT", f"{Q}?replace=true", OLD)
        assert (status, problem["limit"]) == (429, quota.split()[0])
        assert cluster.ok(T, "GET", "/v1/queries") == [{"name": "q", "text": NEW}]
        assert cluster.ok(T, "GET", S)["queries"] == ["q"]


def test_a_failed_query_is_replaced_by_its_own_rules_and_its_subscription_goes_on():
    with start("quotas.default.rows = 100") as cluster:
        cluster.register("t", "q", OLD)
        cluster.ok(T, "PUT", S, {"queries": ["q"]})
        cursor = read(cluster, cluster.write("s"))[1]["cursor"]
        assert ended(cluster, cluster.write("s", insert={"e": numbers(500)}), "q") == ["q"]
        eventually(lambda: "failed" in run(cluster, "query", "list", "--all"))
        cluster.write("s", delete={"e": numbers(1, 500)})
        eventually(lambda: cluster.ok(T, "POST", "/v1/ask", {"rules": ONE})["positions"]["s"] == 3)
        cluster.ok(T, "PUT", f"{Q}?replace=true", OLD)
        assert diffs_after(cluster, cursor, 1) == [(["q"], ["q"], {"q": {"insert": [[0]], "delete": []}})]
