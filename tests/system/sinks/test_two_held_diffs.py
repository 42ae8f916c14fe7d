"""Two diffs in a row are larger than `hold_above`, and a reader waits at each."""

import pytest
from harness import Cluster, events
from harness.sinks import ALARMS, FILES, state, subscribe

S = "/v1/subscriptions/s"


def next_of(stream, *wanted):
    return next(event for kind, _, event in stream if kind in wanted)


def hold_two(cluster):
    subscribe(cluster, {"alarms": ALARMS}, "--hold-above", 50)
    streams, notices = [], []
    for vm in "ab":
        streams.append(events(cluster.open("operator", "GET", f"{S}/events")))
        next_of(streams[-1], "snapshot")
        cluster.write("s", insert={"e": [(vm, n) for n in range(100)]}, alone=True)
        notices.append(next_of(streams[-1], "waiting"))
    return streams, notices


def assert_held(cluster, notice):
    now = state(cluster)
    assert (now["held"], now["held_after"]) == (notice["cursor"], notice["after"])


@pytest.mark.bug(522)
def test_held_is_the_earliest_diff_that_a_reader_waits_for():
    with Cluster(FILES) as cluster:
        streams, notices = hold_two(cluster)
        for stream, notice in zip(streams, notices, strict=True):
            assert_held(cluster, notice)
            cluster.ok("operator", "POST", f"{S}/release", {"cursor": notice["cursor"]})
            assert next_of(stream, "diff")["cut"] == notice["since_cut"]
        assert state(cluster)["held"] is None


@pytest.mark.bug(522)
@pytest.mark.parametrize("ends", [["cursor"], ["after", "cursor"]], ids=" and ".join)
def test_the_release_of_a_later_diff_lets_no_earlier_one_go(ends):
    with Cluster(FILES) as cluster:
        streams, (first, second) = hold_two(cluster)
        for _ in range(2):
            cluster.ok("operator", "POST", f"{S}/release", {end: second[end] for end in ends})
        assert next_of(streams[1], "diff")["cut"] == second["since_cut"]
        assert_held(cluster, first)
        replay = events(cluster.open("operator", "GET", f"{S}/events?after={first['after']}"))
        assert next_of(replay, "diff", "waiting") == first


def test_a_release_whose_ends_are_swapped_is_refused():
    with Cluster(FILES) as cluster:
        _, (first, _) = hold_two(cluster)
        swapped = {"after": first["cursor"], "cursor": first["after"]}
        assert cluster.call("operator", "POST", f"{S}/release", swapped)[0] == 400
