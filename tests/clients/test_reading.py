"""Reads give exactly the rows that were written, or say why not."""

import pytest
from harness.drivers import Failed
from harness.faulty_proxy import PROBLEM, answer, shorten
from harness.odd_values import METAS, TEXT

NUMBERS = [0, -1, 2**53 - 1, 1 - 2**53, 2**53, 2**53 + 1, 2**63 - 1, -(2**63)]
SYMBOLS = ["", 'a\u2028\x85\r\n"é', "\\", '\\"12345678901234567890', '{"$bigint":"1"}', "<\0\ufffd>", "😀" * 50_000]


def test_any_symbol_and_any_number_arrive_as_they_were_written(cluster, start):
    # A direct stream is compressed.
    reader, rows = start(urls=cluster.urls()), sorted([symbol, number] for symbol in SYMBOLS for number in NUMBERS)
    cluster.register("t", "__proto__", ".decl a(name: symbol, x: number) .output a a(name, x) :- pair(name, x).")
    start("source:s").write(insert={"pair": rows})
    assert sorted(reader.read("pairs")[0]) == rows
    for way in "whole", "parts":
        changes = reader.watch("pairs", "__proto__", way=way).next()["changes"]
        assert changes == {"pairs": {"insert": rows}, "__proto__": {"insert": rows}}


@pytest.mark.bug(303)
def test_any_meta_arrives_as_it_was_written(cluster, start):
    cluster.ok("operator", "PUT", "/v1/queries/q", ".decl a(name: symbol, x: number) .output a a(n, x) :- pair(n, x).")
    cursor = cluster.ok("operator", "GET", "/v1/queries/q/answer")["cursor"]
    for x, meta in enumerate(METAS):
        cluster.write("s", alone=True, meta=meta, insert={"pair": [[TEXT, x]]})
    for way in "whole", "parts":
        watch = start("operator").watch("q", after=cursor, way=way)
        for x, meta in enumerate(METAS):
            diff = watch.next_change()
            assert (diff["cause"]["meta"], diff["changes"]) == (meta, {"q": {"insert": [[TEXT, x]]}})


def test_pages_have_the_rows_for_some_arguments_in_order(cluster, start):
    cluster.register("t", "below", ".param most: number .decl a(x: number) .output a a(x) :- e(x), x < most.")
    reader = start()
    cluster.append("s", insert={"e": [[1], [2], [3], [2**60 + 1]]})
    assert reader.read("below", args={"most": 2**60 + 1}, order=["-x"], limit=2) == [[[3], [2]], [[1]]]
    with pytest.raises(Failed, match="^bad_argument"):
        reader.read("below")
    with pytest.raises(Failed, match="^unknown_query"):
        reader.read("none")


@pytest.mark.bug(414, 502, 930)
def test_what_a_proxy_makes_of_an_answer_is_not_taken_for_the_clusters(cluster, proxy, start):
    reader, problem = start(), {"type": "about:blank", "title": "Too Many Requests", "status": 429, "detail": "No"}
    cluster.write("s", insert={"e": [[7]]})
    cut_off = [shorten("none"), shorten("chunks"), shorten("length"), shorten(suffix="; charset=utf-8")]
    for fault in *cut_off, answer(408), answer(429), answer(429, problem, PROBLEM), answer(504):
        proxy.next["/read"] = [fault]
        assert reader.read("all") == [[[7]]] and not proxy.next["/read"]

    proxy.next["/read"] = [answer(403)]
    with pytest.raises(Failed, match="^not_a_gateway: .*403"):
        reader.read("all")

    # This is the refusal `not_acked`.
    proxy.next["/events"] = [shorten()]
    assert reader.subscribe().next()["event"] == "snapshot" and not proxy.next["/events"]
