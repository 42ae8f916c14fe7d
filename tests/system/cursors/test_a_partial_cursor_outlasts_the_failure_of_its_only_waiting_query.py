"""An acknowledged partial cursor outlasts the failure of the only query for which a tenant is behind."""

import shutil
import time
from contextlib import closing

import pytest
from harness import Cluster, events
from harness.steps import await_floor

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
    "case",
    [
        pytest.param("trigger", marks=pytest.mark.bug(394)),
        pytest.param("trigger-mended", marks=pytest.mark.bug(394)),
        "control-restart",
        "control",
    ],
)
def test_it_goes_on_once_that_query_is_taken_out(case):
    with Cluster(FILES, "--retention", "10m" if case == "control-restart" else "6s") as cluster:
        cluster.ok("operator", "PUT", "/v1/queries/sound", HEAD + "a(t, n) :- next(t, n).")
        cluster.ok("operator", "PUT", "/v1/queries/frail", HEAD + "a(t, n * 2) :- second(t, n).")
        cluster.ok("operator", "PUT", PATH, {"queries": ["sound", "frail"]})
        rows = [["waits", 1], ["other", 1]]
        until(cluster, EVENTS, at(cluster.write("s", insert={"port": rows, "rule": rows})))
        cluster.write("s", insert={"rule": [["waits", MAX]]})
        cursor, _ = until(cluster, EVENTS, lambda it: it.get("behind"))
        cluster.ok("operator", "POST", f"{PATH}/acks", {"cursor": cursor})
        position = cluster.write(
            "s", insert={"rule": [["other", 5 if case == "control" else MAX - 1]], "port": [["other", 7]]}
        )
        if case != "control":
            until(cluster, EVENTS + "&after=acked", lambda it: it.get("code") == "query_failed")
        if case == "trigger-mended":
            position = cluster.write("s", delete={"rule": [["waits", MAX]]})
        if case == "control-restart":
            restart(cluster, False)
        else:
            await_floor(cluster)
            time.sleep(3)
        cluster.ok("operator", "PUT", PATH, {"queries": ["sound"]})
        seen = read(cluster, EVENTS + "&after=acked", at(position), 10)
        assert at(position)(seen[-1][2]), str(seen[-1])
        assert [row for _, _, it in seen for row in it.get("changes", {}).get("sound", {}).get("insert", [])] == [
            ["other", 8]
        ]
