"""Longest paths by subsumption take a small share of the quotas, and the order of a rule's literals decides nothing."""

import pytest
from harness import Cluster, eventually
from harness.steps import read

NETWORK = 'sources.s.schema = "s.dl"\nviews.after = { from = "s.after", tenant_column = "tenant" }\n'
SCHEMA = ".decl after(tenant: symbol, first: number, second: number, days: number)"


def answer(query, links, quota="", patience=60):
    with Cluster({"s.dl": SCHEMA, "network.toml": NETWORK + quota}, "--replicas", 1) as cluster:
        position = cluster.write("s", insert={"after": links})
        cluster.register("t", "q", query)
        status, body = read(cluster, position, patience=patience)
        assert status != 409, f"the query has ended: {body}"
        return body["rows"]


@pytest.mark.bug(227)
def test_a_large_part_behind_a_deadline_is_derived_seldom():
    """A chain of stages each leads to one review, whose start is therefore put off in every sweep.

    The release that follows has a deadline, so it does not move, and nor do the rollouts behind it.
    """
    query = """
        .decl start(job: number, day: number)
        start(0, 0).
        start(b, min(day + 1, deadline)) :- start(a, day), after(_, a, b, deadline).
        start(a, early) <= start(a, late) :- early <= late.
        .decl answer(jobs: number, last: number) .output answer
        answer(jobs, last) :- jobs = count : start(_, _), last = max day : start(_, day)."""
    stages, rollouts, review, release, never = 2000, 20_000, -1, -2, 10**9
    links = [["t", stage, stage + 1, never] for stage in range(stages - 1)]
    links += [["t", stage, review, never] for stage in range(stages)]
    links += [["t", review, release, 2], *(["t", release, stages + n, never] for n in range(rollouts))]
    assert answer(query, links, patience=120) == [[stages + rollouts + 2, stages]]


@pytest.mark.bug(227)
def test_longest_paths_with_40_links_into_each_job_fit_the_rows():
    query = """
        .decl start(job: number, time: number)
        start(a, 0) :- after(_, a, _, _).
        start(b, time + lag) :- start(a, time), after(_, a, b, lag).
        start(a, early) <= start(a, late) :- early <= late.
        .decl answer(last: number) .output answer
        answer(last) :- last = max time : start(_, time)."""
    links = [["t", a, b, 1000 + (a * 7919 + b * 104729) % 997] for b in range(300) for a in range(max(0, b - 40), b)]
    starts = [0] * 300
    for _, a, b, lag in links:
        starts[b] = max(starts[b], starts[a] + lag)
    assert answer(query, links, "quotas.default.rows = 200_000") == [[max(starts)]]


LONGEST = """
    .decl start(job: number, day: number)
    start(0, 0).
    start(b, %s) :- start(a, day), after(_, a, b, days).
    start(a, early) <= start(a, late) :- early <= late.
    .decl answer(last: number) .output answer
    answer(last) :- last = max day : start(_, day)."""


@pytest.mark.bug(227)
@pytest.mark.parametrize("rows", [10_000, 1_000_000])
@pytest.mark.parametrize("is_new", [False, True], ids=["answered", "new"])
def test_longest_paths_along_a_cycle_fail_with_an_error_that_says_so(is_new, rows):
    """Each way round makes every path longer, so none is the longest. Without the cycle the query comes back."""
    files, back = {"s.dl": SCHEMA, "network.toml": NETWORK + f"quotas.default.rows = {rows}"}, [["t", 1, 0, 1]]
    with Cluster(files, "--replicas", 1) as cluster:
        position = cluster.write("s", insert={"after": [["t", 0, 1, 1]] + back * is_new})
        cluster.register("t", "q", LONGEST % "day + days")
        if not is_new:
            assert read(cluster, position)[1]["rows"] == [[1]]
            position = cluster.write("s", insert={"after": back})
        status, body = read(cluster, position, patience=60)
        assert status == 409 and "`start` improves for ever along a cycle" in body["detail"], body
        position = cluster.write("s", delete={"after": back})
        eventually(lambda: read(cluster, position)[1].get("rows") == [[1]], 120)


@pytest.mark.known_issue(227, match="has ended")
def test_longest_paths_behind_a_cycle_with_a_bound_fit_the_rows():
    """Two jobs put each other off up to the day 500, and 500 others follow one of them."""
    links = [["t", 0, 1, 1], ["t", 1, 0, 1], *(["t", 1, job, 1] for job in range(2, 502))]
    assert answer(LONGEST % "min(day + days, 500)", links, "quotas.default.rows = 50_000") == [[500]]


@pytest.mark.bug(228)
def test_two_orders_of_a_rules_literals_are_both_taken_or_both_refused():
    network = 'sources.s.schema = "s.dl"\nviews.stop = { from = "s.stop", public = true }'
    query = """.decl answer(at: number, hops: number) .output answer
        answer(x, 0) :- stop(x).
        answer(x, n + 1) :- %s, before = count : { stop(y), y < n }, before < 3."""
    with Cluster({"s.dl": ".decl stop(at: number)", "network.toml": network}) as cluster:
        one, _ = cluster.call("tenant:t", "PUT", "/v1/queries/one", query % "answer(n, _), answer(x, n)")
        other, _ = cluster.call("tenant:t", "PUT", "/v1/queries/other", query % "answer(x, n), answer(n, _)")
        assert one == other
