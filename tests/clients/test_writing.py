"""Each transaction is written once and in order, and its writer is told no outcome that is not certain."""

import json
from contextlib import closing

import pytest
from harness import eventually, node
from harness.drivers import Failed
from harness.faulty_proxy import FaultyProxy, answer, drop, forward, mute, refuse, shorten
from harness.steps import run

WRITES = "/transactions"
NO_RELATION = refuse(400, "bad_body")
"""As once a revision has removed the relation."""


def row(x):
    return {"insert": {"e": [[x]]}}


def logged(cluster):
    """The number that each transaction in the log has inserted, or None."""
    with closing(cluster.open("source:s", "GET", "/v1/sources/s/transactions?after=0&limit=10000")) as lines:
        return [json.loads(line).get("insert", {}).get("e", [[None]])[0][0] for line in lines]


def test_a_write_is_applied_once_whatever_becomes_of_its_attempts(cluster, proxy, start):
    writer, elsewhere = start("source:s"), FaultyProxy(cluster)
    # Only a known gateway may have the token.
    redirect = answer(307, location=elsewhere.url + "/v1/sources/s/transactions")
    for x, fault in enumerate([mute, drop, shorten(), answer(502), answer(429), redirect], 1):
        proxy.next[WRITES] = [fault]
        assert writer.write(**row(x)) == x
        assert not proxy.next[WRITES]
    assert logged(cluster) == [1, 2, 3, 4, 5, 6] and not elsewhere.seen("")
    assert writer.write(**row(6)) == 7, "an equal write is a new one"


def test_the_refusal_of_a_retry_is_not_the_outcome_until_the_first_attempt_is_fenced(cluster, proxy, start):
    writer, stalled = start("source:s"), []
    proxy.next[WRITES] = [mute, NO_RELATION]
    assert writer.write(**row(1), checkpoint="kept") == 1

    proxy.next[WRITES] = [stalled.append, NO_RELATION]
    with pytest.raises(Failed, match="^bad_body"):
        writer.write(**row(2))
    late = stalled.pop()
    assert late.ask().status == 409
    assert writer.do("checkpoint", name=json.loads(late.body)["producer"]) == "kept"

    proxy.next[WRITES] = [stalled.append, NO_RELATION, lambda fence: (mute(stalled.pop()), forward(fence))]
    assert writer.write(**row(3)) == 3

    writer.do("name", name="shared")
    proxy.next[WRITES] = [mute, NO_RELATION]
    with pytest.raises(Failed, match="^InDoubt"):
        writer.write(**row(4))
    assert logged(cluster) == [1, None, 3, 4]


@pytest.mark.bug(1210)
def test_the_fence_of_a_last_part_leaves_its_transaction_open(cluster, proxy, start, language):
    proxy.next[WRITES] = [forward, drop, NO_RELATION]
    if language == "typescript":
        # It sends no parts, but may end what another has begun.
        cluster.write("s", producer="parts", seq=1, continued=True, **row(1))
        proxy.next[WRITES].pop(0)
        script = """const client = new cutwater.Client(...process.argv.slice(2));
            const ending = client.producer("s", { name: "parts", seq: 1 }).write({ insert: { e: [[2]] } });
            console.log(JSON.stringify(await ending.catch((error) => error.code)));
            await client.close();"""
        assert node(script, proxy.url, cluster.token("source:s")) == "bad_body"
    else:
        writer = start("source:s")
        writer.write(**row(1), continued=True)
        with pytest.raises(Failed, match="^bad_body"):
            writer.write(**row(2))
    name = json.loads(proxy.seen(WRITES)[-1].body)["producer"]
    assert logged(cluster) == [1, None]
    assert cluster.ok("source:s", "GET", f"/v1/sources/s/producers/{name}").get("continued")


@pytest.mark.bug(1118)
@pytest.mark.parametrize("language", ["go"], indirect=True)
def test_a_write_in_doubt_ends_when_its_fixed_token_has_expired(proxy, start):
    proxy.next[WRITES], proxy.otherwise[WRITES] = [drop], refuse(401, "token_expired")
    with pytest.raises(Failed, match="^InDoubt: .*token_expired"):
        start("source:s").write(**row(1))


@pytest.mark.bug(1118)
@pytest.mark.parametrize("language", ["go"], indirect=True)
@pytest.mark.parametrize("before", [[mute], [drop, NO_RELATION]], ids=["retry", "fence"])
def test_a_write_in_doubt_waits_for_a_token_that_is_taken(cluster, proxy, start, before):
    proxy.next[WRITES] = [*before, *[refuse(401, "bad_token")] * 3]
    if NO_RELATION in before:
        with pytest.raises(Failed, match="^bad_body"):
            start("source:s").write(**row(1))
    else:
        assert start("source:s").write(**row(1)) == 1
    assert logged(cluster) == [None if NO_RELATION in before else 1]


def test_after_a_write_without_an_outcome_nothing_is_written_until_its_caller_has_that(cluster, proxy, start):
    writer = start("source:s", timeout=1)

    def settled():
        try:
            return writer.do("settle")
        except Failed as failure:
            assert str(failure).startswith("Unavailable")
            return None

    for x, outage in (1, drop), (2, mute):
        proxy.otherwise[WRITES] = outage
        with pytest.raises(Failed, match="^Unavailable"):
            writer.write(**row(x))
        assert settled() is None
        del proxy.otherwise[WRITES]
        with pytest.raises(Failed, match="^Unresolved"):
            writer.write(**row(x))
        assert eventually(settled) == x
    assert logged(cluster) == [1, 2]


def test_a_refused_write_fails_alone_and_a_name_goes_on_where_it_left_off(cluster, start):
    first, second = start("source:s"), start("source:s")
    for writer in first, second:
        writer.do("name", name="a/b c")
    assert second.do("checkpoint", name="a/b c") is None
    with pytest.raises(Failed, match="^bad_body"):
        first.write(insert={"e": [["no number"]]})
    assert first.write(**row(1), checkpoint="one") == 1
    assert second.do("checkpoint", name="a/b c") == "one"
    assert second.write(**row(1)) == 2

    cluster.write("s", producer="parts", seq=1, continued=True, **row(3))
    second.do("name", name="parts")
    with pytest.raises(Failed, match="^(seq_conflict|Error): .*parts"):
        second.write(**row(4))
    assert logged(cluster) == [1, 1, 3]


def test_each_member_of_a_transaction_takes_effect(cluster, proxy, start):
    writer, reader = start("source:s"), start()
    first = writer.write(insert={"pair": [["a", 1], ["a", 2], ["b", 3], ["b", 4]], "e": []})
    account = {"relation": "pair", "where": {"name": "a"}}
    writer.write(clear=[account], delete={"pair": [["b", 3]]}, insert={"pair": [["a", 5]]}, if_positions={"s": first})
    with pytest.raises(Failed, match="^source_changed"):
        writer.write(**row(1), if_positions={"s": first})
    assert reader.read("pairs") == [[["a", 5], ["b", 4]]]

    members = {"alone": True, "meta": {"user": "ann"}, "follows": {"quiet": cluster.write("quiet")}}
    assert writer.write(**row(1), **members) == 3
    assert members.items() <= json.loads(proxy.seen(WRITES)[-1].body).items()


def test_each_transaction_is_written_once_and_in_order_while_nodes_are_killed(cluster, start):
    writer, count = start("source:s", cluster.urls()), 0
    for victim in "gateway-0", "log-0", "gateway-1", "log-1", "log-2":
        writer.tell("send", transactions=[row(x) for x in range(count, count + 500)])
        cluster.signal(victim)
        assert writer.reply() == (count := count + 500)
    assert logged(cluster) == list(range(count))


def test_nothing_is_written_on_a_log_that_has_lost_earlier_writes(cluster, start):
    writer, reader = start("source:s"), start()
    writer.do("send", transactions=[row(1)])
    cluster.await_cut("s", 1)
    run(cluster, "backup", backup := cluster.folder / "backup")
    writer.do("send", transactions=[row(2)])
    undone = cluster.ok("tenant:t", "GET", "/v1/queries/all/answer")
    cluster.restore(backup)
    cluster.write("s", **row(3))

    with pytest.raises(Failed, match="^seq_conflict"):
        writer.do("send", transactions=[row(4)])
    with pytest.raises(Failed, match="^position_gone"):
        reader.read("all", at_least={"s": 2}, history=undone["history"])
    assert reader.read("all") == [[[1], [3]]]
