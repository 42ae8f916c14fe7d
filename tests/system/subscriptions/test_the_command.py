"""`cutwater subscription` changes and reads one. The libraries have their scenarios in tests/clients."""

import json
import signal

import pytest
from harness import Cluster, eventually, wait_for
from harness.subscription_command import FILES, SubscriptionCommand, nth, printed


def inserts(event):
    return {
        query: sorted(x for (x,) in change["insert"]) for query, change in event["changes"].items() if change["insert"]
    }


@pytest.fixture
def client():
    with Cluster(FILES) as cluster:
        cluster.register("t", "all", ".decl a(x: number) .output a a(x) :- e(x).")
        cluster.register("t", "odd", ".decl a(x: number) .output a a(x) :- e(x), x % 2 = 1.")
        yield SubscriptionCommand(cluster)


def test_a_reader_follows_changes_and_holds_and_the_next_goes_on_where_it_was(client):
    assert "no query `none`" in client.run("set", "s", "none").stderr
    client.ok("set", "s", "all")
    client.insert(1)
    start = json.loads(client.ok("read", "s", "--count", "1"))
    assert start["event"] == "snapshot" and client.state()["acked"] is None
    reader = client.read("--ack")
    eventually(lambda: any(inserts(event) for event in printed(reader)))
    seen = len(printed(reader))
    assert "no query `none`" in client.run("set", "s", "odd", "none").stderr
    client.ok("set", "s", "odd", "--hold-above", "2")
    change = nth(reader, seen)
    assert (change["added"], change["removed"], inserts(change)) == (["odd"], ["all"], {"odd": [1]})
    client.insert(3, 5, 7)
    held = nth(reader, seen + 1)
    assert (held["code"], held["rows"]) == ("held", 3) and wait_for(lambda: client.state()["held"] == held["cursor"])
    client.await_ack(change)
    client.ok("release", "s", held["cursor"])
    client.await_ack(nth(reader, seen + 2))
    reader.process.kill()
    reader.process.wait()

    client.insert(9)
    for _ in "it was not followed by a request for the next", "so it comes again":
        assert inserts(json.loads(client.ok("read", "s", "--ack", "--count", "1"))) == {"odd": [9]}
    replay = client.read("--after", change["cursor"])
    assert inserts(nth(replay, 0)) == {"odd": [3, 5, 7]}
    client.ok("remove", "s")
    assert wait_for(replay.has_ended) and "no subscription" in replay.said()


def test_a_standby_takes_over_from_a_paused_reader_which_gets_no_further_event(client):
    client.ok("set", "s", "*")
    client.ok("read", "s", "--lease", "3600s", "--count", "1")
    first = client.read("--lease", "6s")
    lease = nth(first, 0)["lease"]
    for gateway in client.cluster.nodes("gateway"):
        client.cluster.signal(gateway["name"])
    client.insert(2)
    assert (inserts(nth(first, 1)), nth(first, 1)["lease"]) == ({"all": [2]}, lease)
    client.await_ack(nth(first, 1))

    standby = client.read("--lease", "6s")
    assert not wait_for(standby.said, 7), "the first has not renewed its lease"
    first.signal(signal.SIGSTOP)
    client.insert(4)
    assert inserts(nth(standby, 0)) == {"all": [4]} and nth(standby, 0)["lease"] > lease
    first.signal(signal.SIGCONT)
    assert wait_for(first.has_ended) and "another reader" in first.said(), first.process.returncode
    assert len(printed(first)) == 2
