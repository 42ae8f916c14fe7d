"""Negated ranges and overflowing sums meant something else in 0.5.0. No subscriber keeps rows of that meaning."""

import json
from contextlib import closing

from harness import events, eventually
from harness.stored import Stored

MAX = 2**63 - 1


def answer(cluster, query, position):
    return cluster.ok("tenant:t", "GET", f"/v1/queries/{query}/answer?at_least=s:{position}")


def resume(cluster, query, served, position):
    """The rows at a position, of a subscriber that had this answer. Or else the code with which it is refused."""

    def attempt():
        with closing(
            cluster.open("tenant:t", "GET", f"/v1/watch?queries={query}&after={served['cursor']}&progress_ms=100")
        ) as watch:
            if watch.status != 200:
                return None if watch.status == 503 else [json.load(watch)["code"]]
            rows = {p for [p] in served["rows"]}
            for kind, _, event in events(watch):
                if kind == "error":
                    return [event["code"]]
                change = (event or {}).get("changes", {}).get(query, {"insert": [], "delete": []})
                rows = rows - {p for [p] in change["delete"]} | {p for [p] in change["insert"]}
                if event and event["positions"]["s"] >= position:
                    return [rows]

    return eventually(attempt)[0]


def failures(cluster):
    programs = cluster.ok("operator", "GET", "/v1/status")["programs"]
    return {it["name"]: it["failure"]["error"] for it in programs if it.get("failure")}


def test_only_the_cursors_behind_a_negated_range_are_gone():
    with Stored("language/format9") as cluster:
        served = cluster.served["after"]
        assert sorted(served["own"]["rows"]) == sorted(served["copied"]["rows"]) == [[22], [8080]]
        fresh = {query: answer(cluster, query, 3) for query in ("own", "acked", "outside", "copied")}
        position = cluster.write("s", insert={"port": [[23], [8081]]})
        for _ in range(2):
            for query, new in fresh.items():
                assert resume(cluster, query, served[query], position) == "cursor_gone", query
                assert new["rows"] == [[22]] and resume(cluster, query, new, position) == {22, 23}, query
            assert resume(cluster, "acked", served["acked"] | {"cursor": "acked"}, position) == "cursor_gone"
            assert resume(cluster, "inside", served["inside"], position) == {8080, 8081}
            cluster.crash()
            cluster.start()


def test_a_stored_rule_that_is_no_longer_accepted_fails_its_program_until_a_revision_mends_it():
    with Stored("language/format9") as cluster:
        assert "refused.dl:2" in eventually(lambda: failures(cluster).get("refused"))
        assert cluster.call("operator", "GET", "/v1/relations/refused/o")[0] == 409
        apply = lambda: cluster.cli("apply", cluster.folder / "network.toml")  # noqa: E731
        assert (refusal := apply()).returncode == 1 and "refused.dl:2" in refusal.stderr
        rules = (cluster.folder / "refused.dl").read_text()
        cluster.define({"refused.dl": rules.replace(":- o(p),", ":- o(p), p = range(0, 99),")})
        assert apply().returncode == 0
        assert sorted(answer(cluster, "refused", 3)["rows"]) == [[0], [1], [2], [5], [11], [22]]
        assert resume(cluster, "refused", cluster.served["after"]["refused"], 3) == "cursor_gone"


def test_stored_sums_that_overflow_fail_and_leave_no_subscriber_without_its_alarm():
    with Stored("language/format9") as cluster:
        assert "does not fit" in eventually(lambda: failures(cluster).get("overflowing"))
        eventually(lambda: cluster.call("tenant:t", "GET", "/v1/queries/sum/answer")[0] == 409)
        position = cluster.write("s", delete={"load": [[MAX]]})
        for query in ("overflowing", "recovered"):
            assert answer(cluster, query, position)["rows"] == [[1]]
            assert cluster.served["during"][query]["rows"] == []
            for served in cluster.served.values():
                assert resume(cluster, query, served[query], position) in ({1}, "cursor_gone"), query
