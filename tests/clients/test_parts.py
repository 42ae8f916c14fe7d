"""A large event can be taken as it comes, and counts only once it is whole."""

import threading

import pytest
from harness import wait_for
from harness.drivers import Failed
from harness.faulty_proxy import cut_at

COUNT = 20_000
SYMBOLS = ["]", "],[", '"]', "\\", ",null]}}}", "\ndata: ]\n\n", "é"]


def pairs(first, last):
    return sorted([SYMBOLS[x % len(SYMBOLS)], x] for x in range(first, last))


def test_the_parts_of_an_event_add_up_to_it(cluster, start):
    # Names that are numbers are out of order in JavaScript's objects.
    for name in "2", "1":
        cluster.register("t", name, ".decl a(name: symbol, x: number) .output a a(name, x) :- pair(name, x).")
    cluster.register("t", "any", ".decl a() .output a a() :- pair(_, _).")
    cluster.write("s", insert={"pair": (before := pairs(0, COUNT))})
    readers = [start().watch("2", "all", "any", "1", way=way) for way in ("whole", "parts")]
    for reader in readers:
        assert reader.next()["changes"] == {"1": {"insert": before}, "2": {"insert": before}, "any": {"insert": [[]]}}

    after = pairs(COUNT, 2 * COUNT)
    cluster.write("s", delete={"pair": before}, insert={"pair": after, "e": [[7]]})
    for reader in readers:
        change = {"insert": after, "delete": before}
        assert reader.next_change()["changes"] == {"1": change, "2": change, "all": {"insert": [[7]]}}


class Stall:
    """A fault that holds back the end of the first large event."""

    def __init__(self):
        self.has_begun, self.is_over, self.goes_on, self.size = threading.Event(), threading.Event(), True, 0

    def __call__(self, exchange):
        exchange.relay(self.pass_on)

    def pass_on(self, line):
        self.size += len(line)
        if self.size > 200_000 and not self.is_over.is_set():
            self.has_begun.set()
            self.is_over.wait()
        return self.goes_on


def many(first):
    return [[10**12 + x] for x in range(first, first + COUNT)]


def test_rows_come_before_the_end_and_an_event_that_is_cut_off_says_so_and_is_not_acknowledged(cluster, proxy, start):
    proxy.next["/events"] = [stall := Stall(), cut_at(b"event: diff")]
    reader = start().subscribe(after=None, way="parts")
    snapshot = reader.next()
    cluster.write("s", insert={"e": many(0)})
    reader.idle_until(lambda: reader.notes["part"])

    stall.goes_on = False
    proxy.otherwise["/events"] = cut_at(b"event: diff")
    stall.is_over.set()
    with pytest.raises(Failed, match="^Interrupted"):
        reader.next()

    def acknowledged():
        return cluster.ok("tenant:t", "GET", "/v1/subscriptions/s")["unchanged_since"]

    reader.idle_until(lambda: len(proxy.seen("/events")) > 20 and acknowledged())
    assert acknowledged() == snapshot["cursor"]
    del proxy.otherwise["/events"]
    assert reader.next_change()["changes"] == {"all": {"insert": many(0)}}


def test_a_whole_event_has_nothing_of_one_that_was_cut_off(cluster, proxy, start):
    cluster.write("s", insert={"e": many(0)})
    proxy.next["/watch"] = [stall := Stall()]
    reader = start().watch("all")
    reader.ask_for_next()
    stall.has_begun.wait()
    cluster.write("s", clear=["e"], insert={"e": [[7]]})
    assert cluster.ok("tenant:t", "GET", "/v1/queries/all/answer")["rows"] == [[7]]
    stall.goes_on = False
    stall.is_over.set()
    assert reader.next()["changes"] == {"all": {"insert": [[7]]}}


@pytest.mark.bug(426)
@pytest.mark.parametrize("way", ["whole", "parts"])
def test_an_event_that_ends_after_its_lease_is_withheld(cluster, proxy, start, way):
    proxy.next["/events"] = [stall := Stall()]
    first = start().subscribe(after=None, lease=2, way=way)
    first.next()
    cluster.write("s", insert={"e": many(0)})
    first.idle_until(stall.has_begun.is_set)

    def held_back(exchange):
        stall.is_over.wait()
        exchange.relay()

    proxy.otherwise["/acks"] = held_back
    successor = start(urls=cluster.urls()).subscribe(after=None, lease=60)
    assert wait_for(lambda: successor.next()["changes"])
    stall.is_over.set()
    # If the stall has outlasted its patience, the event was cut off first.
    with pytest.raises(Failed, match="^(lease_conflict|Interrupted)"):
        first.next_change()
