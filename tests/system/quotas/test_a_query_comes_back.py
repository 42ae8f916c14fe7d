"""A query beyond its quota has a gap. It comes back by itself once it fits, and its readers get one merged diff."""

import time

import pytest
from harness import Cluster, events, eventually
from harness.command import start
from harness.steps import apply, await_floor, ended, is_served, numbers, preview, read

NETWORK = 'sources.s.schema = "s.dl"\nviews.e = { from = "s.e", public = true }\nquotas.t.rows = %d\n'
FILES = {"network.toml": NETWORK % 100, "s.dl": ".decl e(x: number)"}
HEAD = ".decl a(x: number) .output a "
QUERIES = {"q": HEAD + "a(x) :- e(x).", "calm": HEAD + "a(x) :- e(x), x < 0."}
STORM = numbers(1000, 1200)


def begin(cluster):
    """`q` has the rows 0 to 2."""
    for name, rules in QUERIES.items():
        cluster.register("t", name, rules)
    assert not ended(cluster, cluster.write("s", insert={"e": numbers(3)}), QUERIES)


def stream(cluster, path):
    """Each event but progress, as one document."""
    deadline = time.monotonic() + 120
    for kind, cursor, event in events(cluster.open("tenant:t", "GET", path)):
        assert time.monotonic() < deadline, "no event came"
        if kind not in ("comment", "progress"):
            yield {"kind": kind, "id": cursor} | event


def changes(event, query="q"):
    return {sign: sorted(rows) for sign, rows in event["changes"][query].items()}


@pytest.mark.parametrize("outlasts", ["a moment", "a restart", "the retention"])
def test_a_watch_ends_with_an_error_and_resumes_with_one_merged_diff(outlasts):
    with Cluster(FILES, "--retention", "2s" if outlasts == "the retention" else "10m") as cluster:
        begin(cluster)
        cursor = acknowledge_latest(cluster) if outlasts == "the retention" else None
        live = stream(cluster, "/v1/watch?queries=q,calm")
        snapshot = next(live)
        cursor = cursor or snapshot["id"]
        position = cluster.write("s", insert={"e": [*STORM, [-1]]}, delete={"e": [[0]]})
        error = next(live)
        assert (error["kind"], error["code"], error["temporary"]) == ("error", "query_failed", True)
        status, problem = read(cluster, position)
        assert (status, problem["code"], problem["temporary"]) == (409, "query_failed", True)
        assert read(cluster, position, "calm")[1]["rows"] == [[-1]]
        if outlasts == "the retention":
            await_floor(cluster)
        if outlasts != "a moment":
            cluster.crash()
            cluster.start()
        assert ended(cluster, position, QUERIES) == ["q"]

        position = cluster.write("s", delete={"e": STORM[1:]})
        eventually(lambda: is_served(cluster, position))
        diff = next(stream(cluster, f"/v1/watch?queries=q,calm&after={cursor}"))
        assert (diff["kind"], diff["merged"]) == ("diff", True)
        assert changes(diff) == {"insert": [[-1], [1000]], "delete": [[0]]}
        assert changes(diff, "calm") == {"insert": [[-1]], "delete": []}


def acknowledge_latest(cluster):
    """With a short retention, a cursor may expire before its acknowledgement."""

    def attempt():
        cursor = next(stream(cluster, "/v1/watch?queries=q,calm"))["id"]
        status, _ = cluster.call("tenant:t", "POST", "/v1/acks", {"queries": list(QUERIES), "cursor": cursor})
        return cursor if status == 204 else None

    return eventually(attempt)


def test_a_subscription_waits_and_goes_on_once_the_quota_is_raised():
    with Cluster(FILES) as cluster:
        begin(cluster)
        cluster.ok("tenant:t", "PUT", "/v1/subscriptions/all", {"queries": "*"})
        live = stream(cluster, "/v1/subscriptions/all/events")
        assert next(live)["kind"] == "snapshot"
        cluster.write("s", insert={"e": STORM})
        assert next(live)["code"] == "query_failed"
        cluster.write("s", delete={"e": [[0]]})
        apply(cluster, {"network.toml": NETWORK % 1000})
        diff = next(live)
        assert diff["merged"] and changes(diff) == {"insert": STORM, "delete": [[0]]}


@pytest.mark.bug(871, 872)
def test_a_preview_and_why_know_that_a_failed_query_may_come_back():
    with Cluster(FILES) as cluster:
        begin(cluster)
        cursor = next(stream(cluster, "/v1/watch?queries=q"))["id"]
        assert ended(cluster, cluster.write("s", insert={"e": STORM}), QUERIES) == ["q"]
        status, problem = cluster.call("tenant:t", "POST", "/v1/queries/q/why", {"row": [1]})
        assert (status, problem["code"], problem["temporary"]) == (409, "query_failed", True)
        cluster.ok("tenant:t", "POST", "/v1/queries/q/why", {"row": [1], "cursor": cursor})
        report = preview(cluster, {"network.toml": FILES["network.toml"].replace("views.e", "views.other")})
        assert sorted(it["query"] for it in report["broken"]) == ["calm", "q"]


def test_the_command_watch_waits_and_goes_on():
    with Cluster(FILES) as cluster:
        begin(cluster)
        watch = start(cluster, "watch", "q", "--tenant", "t", "--count", 2)
        eventually(lambda: "snapshot" in watch.said())
        cluster.write("s", insert={"e": [*STORM, [777777]]})
        eventually(lambda: "waiting until it fits again" in watch.said())
        cluster.write("s", delete={"e": STORM})
        eventually(watch.has_ended)
        assert watch.process.returncode == 0 and "777777" in watch.said(), watch.said()


def test_a_query_that_has_failed_before_a_backup_comes_back_after_the_restore():
    with Cluster(FILES) as cluster:
        begin(cluster)
        position = cluster.write("s", insert={"e": STORM})
        assert ended(cluster, position, QUERIES) == ["q"]
        assert cluster.cli("backup", cluster.folder / "backup").returncode == 0
        cluster.restore(cluster.folder / "backup")
        assert ended(cluster, position, QUERIES) == ["q"]
        position = cluster.write("s", delete={"e": STORM})
        eventually(lambda: is_served(cluster, position))
        assert sorted(read(cluster, position)[1]["rows"]) == numbers(3)
