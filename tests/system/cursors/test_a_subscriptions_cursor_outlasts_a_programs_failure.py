"""The reader of a subscription continues from its cursor after a program's long failure, as that of a watch does."""

import pytest
from harness import Cluster, events
from harness.steps import await_floor

T, S = "tenant:t", "/v1/subscriptions/s"
MAX = 2**63 - 1
FILES = {
    "network.toml": """sources.s.schema = 's.dl'
programs.p = { rules = ['s.dl', 'p.dl'], inputs.f = 's.f' }
views.o = { from = 'p.o', public = true }""",
    "s.dl": ".decl f(x: number)",
    "p.dl": ".input f .decl o(n: number) .output o o(n) :- n = sum x : { f(x) }.",
}


@pytest.mark.bug(326)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_subscriptions_cursor_outlasts_a_programs_failure(trigger):
    target = f"{S}/events?notices=true" if trigger else "/v1/watch?queries=q&notices=true"
    with Cluster(FILES, "--retention", "3s") as cluster:
        cluster.register("t", "q", ".decl q(n: number) .output q q(n) :- o(n).")
        cluster.ok(T, "PUT", S, {"queries": ["q"]})
        response, cursor = cluster.open(T, "GET", target), None
        for kind, id_, _ in events(response):
            if kind == "waiting":
                break
            cursor = id_ or cursor
            if kind == "snapshot":
                cluster.write("s", insert={"f": [[1]]})
            elif kind == "diff":
                cluster.write("s", insert={"f": [[MAX]]})
        response.close()

        for _ in range(3):
            await_floor(cluster)
        cluster.write("s", delete={"f": [[MAX]]}, insert={"f": [[2]]})

        response = cluster.open(T, "GET", f"{target}&after={cursor}")
        assert response.status == 200, f"subscribers must continue from their cursors: {response.read()}"
        event = next(event for kind, _, event in events(response) if kind in ("diff", "error"))
        assert event.get("changes") == {"q": {"insert": [[3]], "delete": [[1]]}}, event


@pytest.mark.bug(326)
def test_a_cursor_from_before_a_failure_has_the_queries_of_its_own_cut():
    with Cluster(FILES, "--retention", "3s") as cluster:

        def cursor_now():
            return cluster.ok(T, "GET", "/v1/queries/q/answer?at_least=s:1")["cursor"]

        def define(*queries):
            cluster.ok(T, "PUT", S, {"queries": queries})

        for name in "qrs":
            cluster.register("t", name, ".decl q(n: number) .output q q(n) :- o(n).")
        cluster.write("s", insert={"f": [[1]]})
        older = cursor_now()
        define("q")
        with_one = cursor_now()
        define("q", "r")
        with_two = cursor_now()
        cluster.write("s", insert={"f": [[MAX]]})
        await_floor(cluster)
        define("q", "r", "s")
        for _ in range(3):
            await_floor(cluster)
        cluster.write("s", delete={"f": [[MAX]]}, insert={"f": [[2]]})

        assert cluster.open(T, "GET", f"{S}/events?after={older}").status == 410
        for cursor, added in (with_one, "rs"), (with_two, "s"):
            response = cluster.open(T, "GET", f"{S}/events?after={cursor}")
            assert response.status == 200, response.read()
            event = next(event for kind, _, event in events(response) if kind in ("diff", "error"))
            assert event["added"] == list(added), event
            assert event["changes"] == {
                name: {"insert": [[3]], "delete": [] if name in added else [[1]]} for name in "qrs"
            }


@pytest.mark.bug(326)
@pytest.mark.parametrize("is_deleted", [True, False], ids=["deleted", "taken out"])
def test_a_cursor_from_before_a_failure_outlasts_a_query_that_leaves_after_it(is_deleted):
    with Cluster(FILES, "--retention", "3s") as cluster:
        for name in "qr":
            cluster.register("t", name, ".decl q(n: number) .output q q(n) :- o(n).")
        cluster.ok(T, "PUT", S, {"queries": ["q", "r"]})
        cluster.write("s", insert={"f": [[1]]})
        cursor = cluster.ok(T, "GET", "/v1/queries/q/answer?at_least=s:1")["cursor"]
        cluster.write("s", insert={"f": [[MAX]]})
        cluster.ok(T, "PUT", S, {"queries": ["q"]})
        if is_deleted:
            cluster.ok(T, "DELETE", "/v1/queries/r")
        for _ in range(3):
            await_floor(cluster)
        cluster.write("s", delete={"f": [[MAX]]}, insert={"f": [[2]]})

        response = cluster.open(T, "GET", f"{S}/events?after={cursor}")
        assert response.status == 200, response.read()
        event = next(event for kind, _, event in events(response) if kind in ("diff", "error"))
        assert (event["removed"], event["changes"]) == (["r"], {"q": {"insert": [[3]], "delete": [[1]]}})
