"""A watch gives each event once and in order, whatever becomes of its streams."""

import signal
import time

import pytest
from harness import events
from harness.drivers import Failed
from harness.faulty_proxy import FaultyProxy, cut_at, mute, refuse


def inserted(*values):
    return {"all": {"insert": [[x] for x in values]}}


def test_a_stream_that_breaks_goes_on_after_the_last_whole_event(cluster, proxy, start):
    # A gateway's streams all come back at once, so the quota may refuse one for a while.
    proxy.next["/watch"] = [cut_at(b"[[7]]"), *[refuse(429, "too_many_streams")] * 3, cut_at(b"[[8]]")]
    watch = start().watch("all")
    snapshot = watch.next()
    assert (snapshot["event"], watch.next()["event"]) == ("snapshot", "progress")
    for x in 7, 8, 9:
        position = cluster.write("s", insert={"e": [[x]]})
        diff = watch.next_change()
        assert (diff["event"], diff["positions"]["s"], diff["changes"]) == ("diff", position, inserted(x))
    assert not proxy.next["/watch"]
    # The id of progress expires, unless the gateway knows that nothing has changed since an earlier one.
    assert proxy.seen("/watch")[1].parameters["unchanged_since"] == snapshot["cursor"]


def test_what_one_gateway_has_failed_at_is_asked_of_the_other(cluster, proxy, start):
    # Whichever gets the first request has the fault.
    other = FaultyProxy(cluster)
    other.next = proxy.next = {"/watch": [cut_at(b"[[7]]")], "/transactions": [mute]}
    urls = [proxy.url, other.url]
    watch = start(urls=urls).watch("all")
    watch.next()
    assert start("source:s", urls).write(insert={"e": [[7]]}) == 1
    assert watch.next_change()["changes"] == inserted(7)
    assert all(each.seen(ending) for each in (proxy, other) for ending in proxy.next)


def test_a_client_that_was_told_of_one_gateway_goes_to_the_other_when_that_is_silent(cluster, start):
    own, other = (cluster.node(f"gateway-{index}")["url"] for index in (0, 1))
    watch = start(urls=[own]).watch("all")
    for _ in range(4):
        watch.next()
    cluster.signal("gateway-0", signal.SIGSTOP)
    transaction = {"producer": "p", "seq": 1, "insert": {"e": [[7]]}}
    cluster.ok("source:s", "POST", "/v1/sources/s/transactions", transaction, url=other)
    assert watch.next_change()["changes"] == inserted(7)


def test_each_event_has_all_positions_and_their_history(cluster, start):
    def stamp(event):
        return event["positions"], sorted(event["history"].split(","))

    cursor = cluster.ok("tenant:t", "GET", "/v1/queries/all/answer")["cursor"]
    for source, relation, x in ("s", "e", 1), ("s", "e", 2), ("quiet", "never", 1), ("s", "e", 3):
        cluster.write(source, insert={relation: [[x]]})
    plain = events(cluster.open("tenant:t", "GET", f"/v1/watch?queries=all&after={cursor}"))
    diffs = (stamp(event) for kind, _, event in plain if kind == "diff")
    expected = [next(diffs) for _ in range(4)]
    for way in "whole", "parts":
        watch = start().watch("all", after=cursor, way=way)
        assert [stamp(watch.next_change()) for _ in expected] == expected


def test_a_watch_outlives_its_token_only_if_it_can_get_another(cluster, proxy, start, tmp_path):
    def give(token):
        (tmp_path / "next").write_text(token + "\n")
        (tmp_path / "next").rename(tmp_path / "token")

    def attempts(token):
        return [each for each in proxy.seen("/watch") if each.headers["authorization"].endswith(token)]

    lasting = cluster.token("tenant:t")
    give(lasting)
    renewed, fixed = start(token=tmp_path / "token"), start(token=cluster.token("tenant:t", 3, name="fixed"))
    renewed.read("all")
    with pytest.raises(Failed, match="^token_expired"):
        fixed.watch("all")
        while True:
            fixed.next()

    give(brief := cluster.token("tenant:t", 6))
    renewed.watch("all").next()
    # As a cache may, the function gives the same token again after it has expired.
    renewed.idle_until(lambda: len(attempts(brief)) > 2)
    give(lasting)
    cluster.write("s", insert={"e": [[7]]})
    assert renewed.next_change()["changes"] == inserted(7)
    # Rust's reads a file, which cannot be told.
    assert {told.strip() for told in renewed.notes["expired"]} == {brief} or renewed.language == "rust"

    give(cluster.token("tenant:t", exp=int(time.time()) - 1))
    with pytest.raises(Failed, match="^token_expired"):
        renewed.read("all")


def test_a_watch_ends_with_its_reason(cluster, start):
    watch = start()
    with pytest.raises(Failed, match="^Error: .*each (name )?by itself"):
        watch.watch("all,odd").next()
    with pytest.raises(Failed, match="^unknown_query"):
        watch.watch("none").next()
    watch.watch("odd").next()
    cluster.ok("tenant:t", "DELETE", "/v1/queries/odd")
    with pytest.raises(Failed, match="^query_deleted"):
        watch.next_change()


def test_a_watch_resumes_at_the_acknowledged_cursor(cluster, start):
    watch = start().watch("all")
    watch.next()
    cluster.write("s", insert={"e": [[7]]})
    watch.do("acknowledge", queries=["all"], cursor=watch.next_change()["cursor"])
    cluster.write("s", delete={"e": [[7]]})
    again = start().watch("all", after="acked")
    assert again.next_change()["changes"] == {"all": {"delete": [[7]]}}
