"""One `apply`, `rollback` or `reshard` comes into force at most once, however late or often its request arrives."""

import time

import pytest
from harness import Cluster, eventually, wait_for
from harness.relay import Relay
from harness.steps import run, status

pytestmark = pytest.mark.bug(157)

NETWORK = """
sources.s.schema = "s.dl"
programs.p = { rules = "%s.dl", inputs.item = "s.item" }
views.v = { from = "p.out", public = true }
"""
RULES = ".decl item, out(n: number) .input item .output out out(n + %d) :- item(n)."
FILES = {
    "s.dl": ".decl item(n: number)",
    "good.dl": RULES % 0,
    "bad.dl": RULES % 666,
    "mend.dl": RULES % 1,
    "network.toml": NETWORK % "good",
    "bad.toml": NETWORK % "bad",
    "mend.toml": NETWORK % "mend",
}


def network(cluster):
    return cluster.ok("operator", "GET", "/v1/network")


def test_an_attempt_that_arrives_after_a_later_change_is_refused():
    """The command's next attempt has succeeded meanwhile."""
    with Cluster(FILES) as cluster:
        relay = Relay(cluster, holds=lambda request: request.method != "GET" and not relay.held)
        for first, later in (["apply", cluster.folder / "bad.toml"], ["rollback"]), (["reshard", 3], ["reshard", 1]):
            run(cluster, *first, "--url", relay.url)
            run(cluster, *later)
            assert cluster.call("operator", *relay.held.pop())[0] == 409, first


def test_an_apply_that_said_it_was_refused_does_not_come_into_force():
    """Its retry would break a query. The tenant deletes that, and then the first attempt arrives."""

    def is_first_attempt(request):
        return request.method == "POST" and request.target.endswith(f"version={version}") and not relay.held

    old = 'views.old = { from = "s.item", public = true }'
    with Cluster(FILES | {"network.toml": NETWORK % "good" + old}) as cluster:
        cluster.register("t", "q", ".decl o(n: number) .output o o(n) :- old(n).")
        time.sleep(3)  # The version settles.
        version = network(cluster)["version"]
        relay = Relay(cluster, holds=is_first_attempt)
        done = cluster.cli("apply", cluster.folder / "bad.toml", "--url", relay.url)
        assert done.returncode != 0
        if "may have" not in done.stderr:
            cluster.ok("tenant:t", "DELETE", "/v1/queries/q")
            for request in relay.held:
                cluster.call("operator", *request)
            assert not wait_for(lambda: network(cluster)["revision"] > 1, 10), done.stderr


def test_an_apply_whose_answer_was_lost_does_not_undo_a_rollback():
    rollbacks = []

    def roll_back(request, code):
        if request.method != "POST" or code != 200 or rollbacks:
            return False
        eventually(lambda: network(cluster)["revision"] == 2, 30)
        time.sleep(2)
        rollbacks.append(run(cluster, "rollback"))
        return True

    with Cluster(FILES) as cluster:
        done = cluster.cli("apply", cluster.folder / "bad.toml", "--url", Relay(cluster, loses=roll_back).url)
        assert rollbacks, done.stderr
        assert "bad.dl" not in network(cluster)["present"]["files"]


def test_a_reshard_whose_answer_was_lost_does_not_undo_a_later_one():
    undone = []

    def undo(request, code):
        if request.method != "PUT" or code != 204 or undone:
            return False
        wait_for(lambda: status(cluster)["wanted_shards"] == 3, 10)
        undone.append(run(cluster, "reshard", 1))
        return True

    with Cluster(FILES) as cluster:
        done = cluster.cli("reshard", 3, "--url", Relay(cluster, loses=undo).url)
        assert undone, done.stderr
        assert status(cluster)["wanted_shards"] == 1


def test_a_rollback_that_is_overtaken_by_a_mend_fails():
    mends = []

    def overtake(request):
        if request.method == "POST" and not mends:
            mends.append(run(cluster, "apply", cluster.folder / "mend.toml"))
        return False

    with Cluster(FILES) as cluster:
        run(cluster, "apply", cluster.folder / "bad.toml")
        done = cluster.cli("rollback", "--url", Relay(cluster, holds=overtake).url)
        assert mends and done.returncode != 0, done.stderr
        assert "mend.dl" in network(cluster)["present"]["files"]
