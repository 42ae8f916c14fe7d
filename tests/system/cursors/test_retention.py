"""A cursor is good for the retention, and through the failure of a program for as long as that lasts."""

import time

import pytest
from harness import Cluster, events, eventually, merged_diff, wait_for
from harness.steps import await_failure, await_floor, is_served, numbers, read

PLAIN = {
    "s.dl": ".decl r(x: number)",
    "network.toml": 'sources.s.schema = "s.dl"\nviews.v = { from = "s.r", public = true }\n',
}
COPY = ".decl q(x: number) .output q q(x) :- v(x)."
PROGRAM = ".decl r, bad, n(x: number) .input r, bad .output n n(x) :- r(x). n(x + 1) :- n(x), bad(%s)."
WIDE = f'.decl q(x: number, s: symbol) .output q q(x, "{"x" * 1000}") :- %s(x).'
"""Each row of the answer takes 1 kB."""


def resume(cluster, queries, cursor):
    def attempt():
        response = cluster.open("tenant:t", "GET", f"/v1/watch?queries={queries}&after={cursor}")
        return response if response.status != 503 else None

    return eventually(attempt, 30, 0.2)


def first_event(response):
    assert response.status == 200, response.read()
    return next(event for event in events(response) if event[0] != "comment")


def network_of(programs, quotas):
    network = f'sources.s.schema = "s.dl"\nquotas.default = {{ {quotas} }}\n'
    for name in programs:
        network += (
            f'programs.{name} = {{ rules = "{name}.dl", memory = "16MiB", inputs = {{ r = "s.r", bad = "s.bad" }} }}\n'
        )
        network += f'views.{name} = {{ from = "{name}.n", public = true }}\n'
    return network


def cursor_after(cluster, **transaction):
    return read(cluster, cluster.write("s", **transaction))[1]["cursor"]


def fail(cluster, program):
    cluster.write("s", insert={"bad": [[program]]})
    await_failure(cluster, program)
    time.sleep(4)  # Its gap begins, and the answers before it are saved.


@pytest.mark.bug(84)
def test_the_id_of_a_merged_diff_is_good_for_a_retention_after_it_was_sent_and_through_a_restart():
    def write(seconds):
        for _ in range(4 * seconds):
            cluster.append("s", insert={"r": [[time.time_ns()]]})
            time.sleep(0.25)

    with Cluster(PLAIN, "--retention", "20s") as cluster:
        cluster.register("t", "q", COPY)
        cursor = cluster.ok("tenant:t", "GET", "/v1/queries/q/answer")["cursor"]
        cluster.ok("tenant:t", "POST", "/v1/acks", {"queries": ["q"], "cursor": cursor})
        write(30)
        with resume(cluster, "q", "acked") as response:
            _, cursor, document = first_event(response)
        sent = time.monotonic()
        assert document["merged"]
        write(2)
        cluster.stop()
        cluster.start()
        time.sleep(max(0, sent + 10 - time.monotonic()))
        resumed = resume(cluster, "q", cursor).status
        acknowledged, _ = cluster.call("tenant:t", "POST", "/v1/acks", {"queries": ["q"], "cursor": cursor})
        assert time.monotonic() - sent <= 19, "the restart took too long to tell"
        assert (resumed, acknowledged) == (200, 204)


@pytest.mark.bug(169)
def test_a_cursor_outlasts_a_second_failure_during_which_another_query_exceeds_the_history():
    network = (
        network_of("p", 'saved_answers = "30kB", history = "60kB"') + 'views.on = { from = "s.on", public = true }'
    )
    files = {"network.toml": network, "s.dl": ".decl r, bad, on(x: number)", "p.dl": PROGRAM % "_"}
    with Cluster(files, "--retention", "20s") as cluster:
        cluster.register("t", "q", WIDE % "p")
        cluster.register("t", "busy", WIDE % "on")
        cursor_after(cluster, insert={"r": numbers(20), "on": [[0]]})
        fail(cluster, 0)
        cursor = cursor_after(cluster, delete={"bad": [[0]]})
        fail(cluster, 0)
        for step in range(120):
            cluster.append("s", delete={"on": [[step]]}, insert={"on": [[step + 1]]})
            time.sleep(0.05)
        time.sleep(20)  # The retention.
        cursor_after(cluster, delete={"bad": [[0]]})
        assert first_event(resume(cluster, "q,busy", cursor))[2].get("merged")


@pytest.mark.bug(169)
def test_a_cursor_outlasts_overlapping_failures_and_a_restart():
    """An answer of 20 kB is saved as `a` fails, though its query goes on. That must leave room for when `b` fails."""
    files = {"s.dl": ".decl r, bad(x: number)", "a.dl": PROGRAM % 0, "b.dl": PROGRAM % 1}
    with Cluster(files | {"network.toml": network_of("ab", 'saved_answers = "30kB"')}, "--retention", "3s") as cluster:
        cluster.register("t", "empty", ".decl q(x: number) .output q q(x) :- a(x), x < 0.")
        cluster.register("t", "q", WIDE % "b")
        cursor_after(cluster, insert={"r": numbers(20)})
        fail(cluster, 0)
        cursor = cursor_after(cluster, insert={"r": [[20]]})
        fail(cluster, 1)
        cluster.write("s", delete={"bad": [[0]]})
        time.sleep(12)  # Some retentions.
        cluster.stop()
        cluster.start()
        cluster.write("s", delete={"bad": [[1]]})
        assert first_event(resume(cluster, "q", cursor))[2].get("merged")


@pytest.mark.bug(175)
def test_the_quota_of_history_expires_no_cursor_within_the_retention():
    """The cursor is not acknowledged, and its answer of 100 rows is replaced many times."""
    text = f'cat(to_string(n), "{"x" * 1000}")'  # Equal texts would be stored once.
    query = f".decl a(x: number, n: number, s: symbol) .output a a(x, n, {text}) :- v(x), n = range(0, 100)."
    network = PLAIN["network.toml"] + 'quotas.t.history = "1MiB"'
    with Cluster(PLAIN | {"network.toml": network}, "--replicas", 1) as cluster:
        cluster.register("t", "q", query)
        cluster.register("t", "probe", COPY)
        with cluster.open("tenant:t", "GET", "/v1/watch?queries=q") as response:
            cursor = next(cursor for _, cursor, _ in events(response) if cursor)
        for x in range(20):
            assert is_served(cluster, cluster.write("s", insert={"r": [[x]]}, delete={"r": [[x - 1]]}), "probe")

        changes = wait_for(lambda: merged_diff(resume(cluster, "q", cursor)), 30, pause=1)["changes"]["q"]
        assert sorted(row[:2] for row in changes["insert"]) == [[19, n] for n in range(100)]
        assert not changes.get("delete")


@pytest.mark.bug(175)
@pytest.mark.parametrize("history", ["1MiB", "1GiB"], ids=["trigger", "control"])
def test_a_cursor_within_the_retention_can_be_acknowledged_beyond_the_quota_of_history(history):
    text = f'cat(to_string(n), "{"x" * 1000}")'
    query = f".decl a(x: number, n: number, s: symbol) .output a a(x, n, {text}) :- v(x), n = range(0, 100)."
    network = PLAIN["network.toml"] + f'quotas.t.history = "{history}"'
    with Cluster(PLAIN | {"network.toml": network}, "--replicas", 1) as cluster:
        cluster.register("t", "q", query)
        cursor = read(cluster, cluster.write("s", insert={"r": [[-1]]}))[1]["cursor"]
        for x in range(20):
            assert is_served(cluster, cluster.write("s", insert={"r": [[x]]}, delete={"r": [[x - 1]]}))
        if history == "1MiB":
            eventually(lambda: merged_diff(resume(cluster, "q", cursor)), pause=1)
        code, body = cluster.call("tenant:t", "POST", "/v1/acks", {"queries": ["q"], "cursor": cursor})
        assert code in (200, 204), f"the acknowledgement is refused: {body}"


@pytest.mark.bug(175)
@pytest.mark.parametrize("is_named", [True, False], ids=["subscription", "watch"])
def test_a_cursor_that_is_acknowledged_beyond_the_quota_of_history_outlasts_the_retention(is_named):
    text = f'cat(to_string(n), "{"x" * 1000}")'
    query = f".decl a(x: number, n: number, s: symbol) .output a a(x, n, {text}) :- v(x), n = range(0, 100)."
    network = PLAIN["network.toml"] + 'quotas.t.history = "1MiB"'
    named = "/v1/subscriptions/s"
    stream, acks = (f"{named}/events?", f"{named}/acks") if is_named else ("/v1/watch?queries=q,small&", "/v1/acks")
    with Cluster(PLAIN | {"network.toml": network}, "--retention", "25s") as cluster:

        def diffs(after):
            with cluster.open("tenant:t", "GET", f"{stream}after={after}") as response:
                assert response.status == 200, response.read()
                yield from (event for kind, _, event in events(response) if kind == "diff")

        cluster.register("t", "q", query)
        cluster.register("t", "small", COPY)
        cluster.ok("tenant:t", "PUT", named, {"queries": "*"})
        cursor = cursor_after(cluster, insert={"r": [[-1]]})
        for x in range(20):
            cursor_after(cluster, insert={"r": [[x]]}, delete={"r": [[x - 1]]})
        eventually(lambda: merged_diff(cluster.open("tenant:t", "GET", f"{stream}after={cursor}")), pause=0.5)
        body = {"cursor": cursor} | ({} if is_named else {"queries": ["q", "small"]})
        assert cluster.call("tenant:t", "POST", acks, body)[0] == 204
        for has_floor_passed in False, True:
            if has_floor_passed:
                await_floor(cluster)
            changes = next(diffs("acked"))["changes"]
            assert sorted(row[:2] for row in changes["q"]["delete"]) == [[-1, n] for n in range(100)]
            assert changes["small"]["delete"] == [[-1]]
