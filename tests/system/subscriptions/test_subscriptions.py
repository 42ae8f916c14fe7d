"""Named subscriptions, over plain HTTP."""

import signal
import time

import pytest
from harness import Cluster, events, eventually, wait_for
from harness.steps import STEADY, await_floor, numbers, run

T, S = "tenant:t", "/v1/subscriptions/"
MAX = 2**63 - 1
FILES = {
    "network.toml": """sources.s.schema = 's.dl'
programs.p = { rules = ['s.dl', 'p.dl'], inputs.f = 's.f' }
views.e = { from = 's.e', public = true }
views.o = { from = 'p.o', public = true }
quotas.default.rows = 2000""",
    "s.dl": ".decl e(x: number) .decl f(x: number)",
    "p.dl": ".input f .decl o(n: number) .output o o(n) :- n = sum x : { f(x) }.",
}
BODIES = {
    "all": "e(x)",
    "even": "e(x), x % 2 = 0",
    "odd": "e(x), x % 2 = 1",
    "total": "o(x)",
    "runaway": "e(y), y > 5000, x = range(0, y)",
}


def add(cluster, *names):
    for name in names:
        cluster.register("t", name, f".decl a(x: number) .output a a(x) :- {BODIES[name]}.")


def define(cluster, queries, name="s", **more):
    return cluster.ok(T, "PUT", S + name, {"queries": queries, **more})["cut"]


def insert(cluster, *values):
    cluster.write("s", insert={"e": [[value] for value in values]})


def read(cluster, parameters="", name="s", who=T, **how):
    """Each event but progress, as one document with sorted rows."""
    response = cluster.open(who, "GET", f"{S}{name}/events?{parameters}", **how)
    assert response.status == 200, response.read()

    def whole(kind, cursor, event):
        for change in event.get("changes", {}).values():
            change["insert"].sort(), change["delete"].sort()
        return {"kind": kind, "id": cursor} | event

    def until_overdue():
        deadline = time.monotonic() + 60
        for event in events(response):
            assert time.monotonic() < deadline, "no event came"
            if event[0] not in ("comment", "progress"):
                yield whole(*event)
                deadline = time.monotonic() + 60

    return until_overdue()


def brief(event):
    """Its inserts by query, what it adds and what it removes."""
    inserts = {query: [x for (x,) in change["insert"]] for query, change in event["changes"].items()}
    return inserts, event.get("added", []), event.get("removed", [])


def code(outcome):
    return outcome[0], outcome[1]["code"]


def test_queries_change_at_one_cut_for_every_reader_and_replay_though_they_are_deleted():
    """A watch that a slow gateway has sent away could not be resumed once its query is deleted."""
    with Cluster(FILES, *STEADY) as cluster:
        define(cluster, "*", "star")
        star = read(cluster, name="star")
        assert (first := next(star))["queries"] == []
        add(cluster, "all", "even", "odd")
        assert cluster.call(T, "PUT", S + "s", {"queries": ["all", "even"]})[0] == 201
        assert code(cluster.call(T, "GET", f"{S}s/events?after={first['id']}")) == (410, "cursor_gone")
        live, plain = read(cluster), events(cluster.open(T, "GET", "/v1/watch?queries=even"))
        snapshot = next(live)
        insert(cluster, 1, 2)
        seen = [next(live)]
        cut = define(cluster, ["all", "odd"])
        assert define(cluster, ["odd", "all"]) == cut
        cluster.ok(T, "DELETE", "/v1/queries/even")
        assert next(event for kind, _, event in plain if kind == "error")["code"] == "query_deleted"
        insert(cluster, 3, 4)
        seen += [next(live), next(live)]
        define(cluster, [])
        define(cluster, ["odd"])
        seen += [next(live), next(live)]
        assert [*map(brief, seen)] == [
            ({"all": [1, 2], "even": [2]}, [], []),
            ({"odd": [1]}, ["odd"], ["even"]),
            ({"all": [3, 4], "odd": [3]}, [], []),
            ({}, [], ["all", "odd"]),
            ({"odd": [1, 3]}, ["odd"], []),
        ]
        assert seen[1]["cut"] == cut and not any("merged" in event for event in seen)
        of_star = [next(star)]
        while brief(of_star[-1])[0].get("odd") != [3]:
            of_star.append(next(star))
        assert [name for event in of_star for name in event.get("added", [])] == ["all", "even", "odd"]
        assert [name for event in of_star for name in event.get("removed", [])] == ["even"]

        cluster.crash()
        cluster.start()
        for name, start, expected in ("s", snapshot, seen), ("star", first, of_star):
            replay = read(cluster, f"after={start['id']}", name)
            assert [next(replay) for _ in expected] == expected
        cluster.ok(T, "DELETE", S + "star")
        assert next(replay)["code"] == "unknown_subscription"


def test_each_subscription_keeps_its_own_cursor_beyond_the_retention():
    with Cluster(FILES, "--retention", "3s") as cluster:
        add(cluster, "all", "even", "odd")

        def acknowledge(name):
            return (
                cluster.call(T, "POST", f"{S}{name}/acks", {"cursor": next(read(cluster, name=name))["id"]})[0] == 204
            )

        for name, value in ("early", 2), ("late", 4):
            define(cluster, ["all", "even"], name)
            assert wait_for(lambda name=name: acknowledge(name))
            position = cluster.write("s", insert={"e": [[value - 1], [value]]})
            cluster.ok(T, "GET", f"/v1/queries/all/answer?at_least=s:{position}")
        define(cluster, ["all", "odd"], "late")
        cluster.ok(T, "DELETE", "/v1/queries/even")
        await_floor(cluster)
        await_floor(cluster)
        early, late = (next(read(cluster, "after=acked", name)) for name in ("early", "late"))
        assert brief(early) == ({"all": [1, 2, 3, 4]}, [], ["even"]) and early["merged"]
        assert brief(late) == ({"all": [3, 4], "odd": [1, 3]}, ["odd"], ["even"]) and late["merged"]
        assert cluster.ok(T, "GET", S + "late")["lag_ms"] >= 3000

        def values(series):
            lines = cluster.ok("monitor", "GET", "/metrics").splitlines()
            return [float(line.split()[-1]) for line in lines if line.startswith(series)]

        assert eventually(lambda: values('cutwater_subscription_lag_seconds{subscription="late",tenant="t"}'))[0] >= 3
        assert wait_for(lambda: max(values("cutwater_queries{")) == 2), "the deleted query is still evaluated"


@pytest.mark.parametrize("query", ["runaway", "total"])
def test_a_query_without_answers_makes_it_wait_until_that_is_taken_out(query):
    with Cluster(FILES) as cluster:
        add(cluster, "even", query)
        define(cluster, ["even", query])
        live = read(cluster)
        start = next(live)["id"]
        cluster.write("s", insert={"e": [[2], [9001]], "f": [[1], [MAX]]})
        fresh, why = next(live) and read(cluster), "query_failed" if query == "runaway" else "program_failed"
        assert next(fresh)["code"] == next(read(cluster, f"after={start}"))["code"] == why
        assert cluster.ok(T, "GET", S + "s")["queries"] == ["even", query]
        cut = define(cluster, ["even"])
        event = next(live)
        assert (brief(event), event["cut"], event["merged"]) == (({"even": [2]}, [], [query]), cut, True)
        assert next(it for it in read(cluster, f"after={start}") if it["kind"] != "waiting") == event
        assert brief(next(fresh)) == ({"even": [2]}, [], [])


@pytest.mark.bug(273)
@pytest.mark.parametrize("is_deleted", [False, True])
def test_a_failure_takes_no_earlier_diff_from_a_reader_that_is_behind(is_deleted):
    with Cluster(FILES, "--replicas", 1) as cluster:
        cluster.register("t", "late", ".decl a(x: number) .output a a(x) :- e(y), x = range(1, y).")
        add(cluster, "even")
        define(cluster, "*")
        live = read(cluster)
        start, seen = next(live)["id"], []
        for change in "insert", "delete":
            cluster.write("s", **{change: {"e": [[2]]}})
            seen.append(next(live))
        add(cluster, "odd")
        seen.append(next(live))
        if is_deleted:
            cluster.ok(T, "DELETE", "/v1/queries/late")
            seen.append(next(live))
        insert(cluster, 9000)
        last = next(live)
        replay = read(cluster, f"after={start}")
        assert [next(replay) for _ in seen] == seen
        assert next(replay)["kind"] == last["kind"] == ("diff" if is_deleted else "waiting")


def test_a_large_diff_is_held_whole_until_its_owner_releases_it():
    with Cluster(FILES) as cluster:
        add(cluster, "all", "even")
        define(cluster, ["all"], hold_above=10)
        live = read(cluster, who=T + "#s")
        start = next(live)["id"]
        insert(cluster, *range(10))
        assert brief(next(live))[0] == {"all": [*range(10)]}
        cluster.write("s", insert={"e": numbers(10, 20)}, delete={"e": [[0]]})
        held = next(live)
        assert (held["code"], held["rows"]) == ("held", 11)
        assert wait_for(lambda: cluster.ok(T, "GET", S + "s")["held"] == held["cursor"])
        insert(cluster, *range(20, 40))
        replay = read(cluster, f"after={start}")
        assert next(replay) and next(replay) == held
        assert cluster.call(T + "#s", "POST", S + "s/release", {"cursor": held["cursor"]})[0] == 403
        cluster.ok(T, "POST", S + "s/release", {"cursor": held["cursor"]})
        released, held_next = next(live), next(live)
        assert (released["id"], brief(released)[0]) == (held["cursor"], {"all": [*range(10, 20)]})
        assert next(replay) == released and held_next["rows"] == 20
        cluster.ok(T, "POST", S + "s/release", {"cursor": held_next["cursor"]})
        assert next(live)["id"] == held_next["cursor"]
        define(cluster, ["all", "even"], hold_above=10)
        assert next(live)["rows"] == 19
        define(cluster, ["all", "even"])
        assert next(live)["added"] == ["even"]


@pytest.mark.bug(279)
def test_a_release_does_not_cover_what_is_merged_with_its_diff():
    with Cluster(FILES, "--retention", "3s") as cluster:
        add(cluster, "all")
        define(cluster, ["all"], hold_above=2)
        assert wait_for(lambda: cluster.call(T, "POST", S + "s/acks", {"cursor": next(read(cluster))["id"]})[0] == 204)
        insert(cluster, 1, 2, 3)
        cluster.ok(T, "POST", S + "s/release", {"cursor": next(read(cluster, "at_least=s:1"))["id"]})
        insert(cluster, 4, 5, 6)
        cluster.ok(T, "GET", "/v1/queries/all/answer?at_least=s:2")
        await_floor(cluster)
        assert next(read(cluster, "after=acked")).get("rows") == 6


def test_a_lease_lasts_while_it_is_renewed_and_fences_its_predecessors():
    with Cluster(FILES) as cluster:
        add(cluster, "all")
        define(cluster, "*")
        one, other = cluster.urls()[:2]
        unleased = read(cluster)
        next(unleased)
        assert code(cluster.call(T, "GET", S + "s/events?lease=1h&after=acked")) == (409, "not_acked")
        holder = read(cluster, "lease=5s", url=one)
        first = next(holder)
        assert next(unleased)["code"] == "lease_conflict"

        def ack(**lease):
            return cluster.call(T, "POST", S + "s/acks", {"cursor": first["id"], **lease}, url=other)[0]

        def is_leased():
            return cluster.ok(T, "GET", S + "s", url=other)["lease"] is not None

        assert not wait_for(lambda: not is_leased(), 6), "an open stream renews its lease"
        for parameters in "", "lease=1s", f"lease=1s&lease_number={first['lease'] - 1}":
            assert code(cluster.call(T, "GET", S + "s/events?" + parameters)) == (409, "lease_conflict")
        assert (ack(), ack(lease=first["lease"] + 1), ack(lease=first["lease"])) == (409, 409, 204)

        cluster.signal("gateway-0", signal.SIGSTOP)
        assert wait_for(lambda: not is_leased())
        silent = read(cluster, "lease=1s&renew=acks", url=other)
        second = next(silent)["lease"]
        assert second > first["lease"] and ack(lease=first["lease"]) == 409
        assert wait_for(lambda: not is_leased()), "with `renew=acks` it does not"
        third = next(read(cluster, "lease=1h", url=other))["lease"]
        assert next(silent)["code"] == "lease_conflict"
        cluster.crash()
        cluster.start()
        assert is_leased() and next(read(cluster, f"lease=1h&lease_number={third}"))["lease"] == third
        cluster.ok(T, "DELETE", f"{S}s/leases/{third}")
        assert next(read(cluster, "lease=1h"))["lease"] > third > second


def test_its_token_does_nothing_else_and_mistakes_change_nothing():
    with Cluster(FILES) as cluster:
        add(cluster, "all")
        version = cluster.ok(T, "GET", S + "s/version")["version"]
        define(cluster, ["all"])
        define(cluster, ["all"], "other")
        own = T + "#s"
        cursor = next(read(cluster, who=own))["id"]
        cluster.ok(own, "POST", S + "s/acks", {"cursor": cursor})
        assert cluster.ok(own, "GET", S + "s/columns?query=all") == [{"name": "x", "type": "number"}]
        for method, path in [
            ("GET", S + "other/events"),
            ("PUT", S + "s"),
            ("DELETE", S + "s"),
            ("GET", "/v1/subscriptions"),
            ("GET", "/v1/watch?queries=all"),
            ("GET", "/v1/status"),
            ("POST", "/v1/revisions"),
        ]:
            assert cluster.call(own, method, path)[0] == cluster.call("operator#s", method, path)[0] == 403, path
        for method, path, body, expected in [
            ("PUT", "s", {"queries": ["all", "none"]}, (404, "unknown_query")),
            ("PUT", "s", {"queries": "all"}, (400, "bad_body")),
            ("PUT", "s", {"queries": "*", "hold_above": -1}, (400, "bad_body")),
            ("PUT", "s", {"queries": "*", "hold": 1}, (400, "bad_body")),
            ("PUT", f"s?version={version}", {"queries": []}, (409, "version_conflict")),
            ("PUT", "a%20b", {"queries": "*"}, (400, "bad_request")),
            ("GET", "s/events?lease=10", None, (400, "bad_request")),
            ("GET", "none/events", None, (404, "unknown_subscription")),
            ("POST", "s/acks", {}, (400, "bad_body")),
            ("POST", "s/release", {"cursor": "x"}, (400, "bad_cursor")),
        ]:
            assert code(cluster.call(T, method, S + path, body)) == expected, (path, body)
        assert cluster.call("tenant:u", "GET", S + "s")[0] == 404
        assert cluster.ok("tenant:a", "GET", "/v1/subscriptions") == []
        state = cluster.ok(own, "GET", S + "s")
        assert (state["queries"], state["acked"]) == (["all"], cursor)


@pytest.mark.bug(273)
@pytest.mark.parametrize("is_broken", [False, True])
def test_a_failure_takes_no_earlier_diff_from_a_replay_of_its_query_being_added_or_after_a_restart(is_broken):
    with Cluster(FILES) as cluster:
        add(cluster, "total")
        define(cluster, "*")
        insert(cluster, 1)
        live = read(cluster)
        start = next(live)["id"]
        cluster.register("t", "late", ".decl a(x: number) .output a a(x) :- e(y), x = range(0, y). a(-1) :- o(7).")
        seen = [next(live)]
        for change in "insert", "delete":
            cluster.write("s", **{change: {"e": [[2]]}})
            seen.append(next(live))
        cluster.write("s", insert={"f": [[MAX], [7]]})
        assert next(live)["kind"] == "waiting"
        cluster.write("s", delete={"f": [[MAX]]})
        seen.append(next(live))
        insert(cluster, 3)
        seen.append(next(live))
        if is_broken:
            cluster.define(FILES | {"network.toml": FILES["network.toml"].replace("views.e", "views.other")})
            run(cluster, "apply", cluster.folder / "network.toml", "--break-queries")
        else:
            insert(cluster, 9001)
        assert next(live)["code"] == "query_failed"

        def manifests():
            return {it: it.stat().st_mtime_ns for it in cluster.data(1).glob("**/query-0-?/manifest-[0-9][0-9]")}

        def restart(with_manifests):
            # The second from now is of a cut after the failure.
            for _ in range(2 * with_manifests):
                before = manifests()
                eventually(lambda: len(manifests().items() - before.items()) == 2)  # noqa: B023
            cluster.crash()
            for manifest in [] if with_manifests else manifests():
                manifest.unlink()
            cluster.start()

        for step in lambda: None, lambda: restart(False), lambda: restart(True):
            step()
            # An evaluator that is still replaying the gap says so, as it did the first time.
            replay = (it for it in read(cluster, f"after={start}") if it.get("code") != "program_failed")
            assert [next(replay) for _ in seen] == seen
            assert next(replay)["code"] == "query_failed"
