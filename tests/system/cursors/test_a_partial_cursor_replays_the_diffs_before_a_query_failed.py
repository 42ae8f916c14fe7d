"""A partial cursor within the retention replays the diffs that came before one of its queries failed."""

import shutil
import time
from contextlib import closing

import pytest
from harness import Cluster, events
from harness.steps import await_floor, status

MAX = 2**63 - 1
PORT = ".decl port(t: symbol, n: number)\n"
FILES = {
    "network.toml": """sources.s.schema = "s.dl"
        programs.next = { rules = "next.dl", inputs.port = "s.port" }
        programs.second = { rules = "next.dl", inputs.port = "s.rule" }
        views.next = { from = "next.next", tenant_column = "t" }
        views.second = { from = "second.next", tenant_column = "t" }""",
    "s.dl": PORT + PORT.replace("port", "rule"),
    "next.dl": PORT + ".input port .decl next(t: symbol, n: number) .output next next(t, n + 1) :- port(t, n).",
}
HEAD = ".decl a(t: symbol, n: number) .output a "
PATH = "/v1/subscriptions/all"
EVENTS = PATH + "/events?partial=ok&progress_ms=50"


def read(cluster, target, is_wanted, seconds=25):
    """The events up to the wanted one, an error, a refusal or the deadline."""
    seen, deadline = [], time.monotonic() + seconds
    with closing(cluster.open("operator", "GET", target)) as reply:
        if reply.status != 200:
            return [("refused", None, {"status": reply.status, "body": reply.read()})]
        for kind, cursor, data in events(reply):
            seen += [(kind, cursor, data)] * bool(data)
            if data and is_wanted(data) or time.monotonic() > deadline:
                break
    return seen


def until(cluster, target, is_wanted):
    for _ in range(3):
        seen = read(cluster, target, is_wanted)
        if seen and is_wanted(seen[-1][2]):
            return seen[-1][1:]
    raise RuntimeError(seen[-2:])


def restart(cluster, wipe):
    folders = [node["dir"] for node in cluster.nodes("query")]
    cluster.stop()
    for folder in folders * wipe:
        shutil.rmtree(folder)
    cluster.start()


def at(position):
    return lambda it: it.get("positions", {}).get("s", 0) >= position


@pytest.mark.slow
@pytest.mark.parametrize(
    ("trigger", "wipe"),
    [
        pytest.param(True, True, marks=pytest.mark.bug(394)),
        (True, False),
        (False, True),
        (False, False),
    ],
)
def test_the_diffs_before_the_failure_are_replayed(trigger, wipe):
    target = EVENTS
    with Cluster(FILES, "--retention", "20s") as cluster:
        cluster.ok("operator", "PUT", "/v1/queries/sound", HEAD + "a(t, n) :- next(t, n).")
        cluster.ok("operator", "PUT", "/v1/queries/frail", HEAD + "a(t, n * 2) :- next(t, n).")
        cluster.ok("operator", "PUT", PATH, {"queries": ["sound", "frail"]})
        until(cluster, target, at(cluster.write("s", insert={"port": [["waits", 1], ["other", 1]]})))
        cluster.write("s", insert={"port": [["waits", MAX]]})
        until(cluster, target, lambda it: it.get("behind"))
        if trigger:
            await_floor(cluster)
            time.sleep(3)
        restart(cluster, wipe)
        cursor, first = until(cluster, target, lambda it: it.get("behind"))
        resume = f"{target}&after={cursor}"
        for n in 10, 20, 30:
            until(cluster, resume, at(position := cluster.write("s", insert={"port": [["other", n]]})))

        def diffs(seen):
            return [(data["cut"], data["changes"]) for kind, _, data in seen if kind == "diff"]

        before = diffs(read(cluster, resume, at(position)))
        assert len(before) == 3
        position = cluster.write("s", insert={"port": [["other", MAX - 1]]})
        assert cluster.call("operator", "GET", f"/v1/queries/frail/answer?partial=ok&at_least=s:{position}")[0] == 409
        time.sleep(1)
        again = read(cluster, resume, lambda it: "code" in it, 5)
        later = []
        if target == EVENTS:
            cluster.ok("operator", "PUT", PATH, {"queries": ["sound"]})
            later = read(cluster, resume, at(position), 5)
        assert status(cluster)["floor"] < first["cut"], "harness: too slow"
        assert diffs(again) == before, f"replay: {again[-2:]}; once it is taken out: {later}"
        assert not later or diffs(later)[:3] == before and at(position)(later[-1][2]), f"once it is taken out: {later}"
