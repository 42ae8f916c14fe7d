"""A release lets the diff go that was shown, and no other: neither a part of a merged one, nor a sum that includes it.

A producer clears 1,000 rows by mistake and writes them again, with ten more. The merged diff of those ten is released.
Another reader waits at the mistake, or else the evaluators have been rebuilt, and have the single diffs again.
"""

import shutil
import signal
import threading
import time
from contextlib import suppress

import pytest
from harness import Cluster, events, eventually, processes, wait_for
from harness.steps import apply, await_floor, numbers

NETWORK = 'sources.s.schema = "s.dl"\nviews.e = { from = "s.e", public = true }\nquotas.default.history = "%s"'
PATH = "/v1/subscriptions/x"
ROWS = [[n * 7919] for n in range(100, 1100)]


def begin(cluster):
    cluster.register("t", "q", ".decl q(n: number) .output q q(n) :- e(n).")
    cluster.write("s", insert={"e": ROWS})
    cluster.ok("tenant:t", "PUT", PATH, {"queries": ["q"], "hold_above": 5})
    with cluster.open("tenant:t", "GET", PATH + "/events") as response:
        cluster.ok("tenant:t", "POST", PATH + "/acks", {"cursor": next(events(response))[1]})


def make_and_mend_a_mistake(cluster):
    cluster.write("s", clear=["e"])
    cluster.write("s", insert={"e": ROWS + numbers(10)})


def read(cluster):
    """Gives the list into which a reader from `acked` puts its notices and diffs."""
    seen, response = [], cluster.open("tenant:t", "GET", PATH + "/events?after=acked&replay=false", timeout=300)

    def run():
        with suppress(OSError):
            seen.extend(event for kind, _, event in events(response) if kind in ("diff", "waiting"))

    threading.Thread(target=run, daemon=True).start()
    return seen


def release(cluster, notice):
    assert notice["rows"] == 10
    cluster.ok("tenant:t", "POST", PATH + "/release", {"after": notice["after"], "cursor": notice["cursor"]})


def deletes(seen):
    return [len(it["changes"]["q"]["delete"]) for it in seen if it.get("changes")]


@pytest.mark.bug(1102)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_reader_that_waits_at_a_part_stays_held(trigger):
    with Cluster({"s.dl": ".decl e(n: number)", "network.toml": NETWORK % "1GiB"}, "--retention", "5s") as cluster:
        begin(cluster)
        first = read(cluster)
        make_and_mend_a_mistake(cluster)
        eventually(lambda: first)
        await_floor(cluster)
        second = read(cluster)
        eventually(lambda: second)
        if trigger:
            release(cluster, second[0])
        wait_for(lambda: deletes(first), 8)
        assert not any(deletes(first)), (
            f"ten inserts were released, and diffs came with these deletes: {deletes(first)}"
        )


@pytest.mark.bug(1102)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_reader_gets_the_merged_diff_though_its_parts_are_there_again(trigger):
    with Cluster({"s.dl": ".decl e(n: number)", "network.toml": NETWORK % "1KiB"}) as cluster:
        begin(cluster)
        make_and_mend_a_mistake(cluster)
        time.sleep(4)
        seen = read(cluster)
        eventually(lambda: seen)
        notice = seen[0]
        apply(cluster, {"network.toml": NETWORK % "1GiB"})
        if trigger:
            evaluators = [node for node in cluster.nodes() if node["name"].startswith("query-")]
            processes.send([node["pid"] for node in evaluators], signal.SIGSTOP)
            for node in evaluators:
                shutil.rmtree(node["dir"])
            processes.send([node["pid"] for node in evaluators], signal.SIGKILL)
        release(cluster, notice)
        later = read(cluster)
        eventually(lambda: later)
        assert deletes(later) == [0], f"ten inserts were released, and this came: {str(later)[:300]}"
        assert sorted(later[0]["changes"]["q"]["insert"]) == numbers(10)


@pytest.mark.bug(1102)
@pytest.mark.parametrize("small", [1, 4])
def test_the_diffs_before_a_released_one_are_judged_apart_from_it(small):
    """A reader has had some small diffs, and acknowledged none. When it resumes, the quota has taken them."""
    with Cluster({"s.dl": ".decl e(n: number)", "network.toml": NETWORK % "1GiB"}, "--replicas", 1) as cluster:
        begin(cluster)
        first = read(cluster)
        for n in range(1, small + 1):
            cluster.write("s", insert={"e": numbers(-3 * n, 3 - 3 * n)})
            eventually(lambda n=n: len(first) == n)
        cluster.write("s", insert={"e": numbers(10)})
        eventually(lambda: len(first) > small)
        notice = first[small]
        release(cluster, notice)
        apply(cluster, {"network.toml": NETWORK % "1KiB"})
        cluster.write("s", insert={"e": [[n * 0x9E3779B97F4A7C15 % 2**62] for n in range(1, 2001)]})

        def is_trimmed():
            with cluster.open("tenant:t", "GET", f"/v1/watch?queries=q&after={notice['after']}") as response:
                return next(events(response))[2].get("merged")

        eventually(is_trimmed, pause=0.5)
        seen = read(cluster)
        eventually(lambda: seen)
        if small > 1:
            assert (seen[0].get("code"), seen[0].get("rows")) == ("held", 3 * small), seen[0]
            cluster.ok("tenant:t", "POST", PATH + "/release", {"cursor": seen.pop(0)["cursor"]})
        eventually(lambda: seen and seen[-1].get("code") == "held")
        assert [len(it["changes"]["q"]["insert"]) for it in seen[:-1]] == [3 * small, 10]
        assert seen[-1]["rows"] == 2000
