"""A subscription's acknowledged cursor at which a tenant is behind stays good when one of its queries fails."""

import shutil
from contextlib import closing

import pytest
from harness import Cluster, events
from harness.steps import await_floor

MAX = 2**63 - 1
PORT = ".decl port(t: symbol, n: number)\n"
FILES = {
    "network.toml": """sources.s.schema = "s.dl"
        programs.next = { rules = "next.dl", inputs.port = "s.port" }
        views.next = { from = "next.next", tenant_column = "t" }""",
    "s.dl": PORT,
    "next.dl": PORT + ".input port .decl next(t: symbol, n: number) .output next next(t, n + 1) :- port(t, n).",
}
HEAD = ".decl a(t: symbol, n: number) .output a "
PATH = "/v1/subscriptions/all"


def await_event(cluster, after, is_wanted):
    while True:
        with closing(cluster.open("operator", "GET", f"{PATH}/events?partial=ok&progress_ms=50{after}")) as reply:
            assert reply.status == 200, reply.read()
            for kind, cursor, data in events(reply):
                assert kind != "error" or data["code"] != "cursor_gone", data
                if data and is_wanted(data):
                    return cursor, data


@pytest.mark.bug(394)
def test_it_goes_on_once_that_query_is_taken_out():
    with Cluster(FILES, "--retention", "10s") as cluster:
        cluster.ok("operator", "PUT", "/v1/queries/sound", HEAD + "a(t, n) :- next(t, n).")
        cluster.ok("operator", "PUT", "/v1/queries/frail", HEAD + "a(t, n * 2) :- next(t, n).")
        cluster.ok("operator", "PUT", PATH, {"queries": ["sound", "frail"]})
        cluster.write("s", insert={"port": [["waits", 1], ["other", 1]]})
        await_event(cluster, "", lambda it: it.get("positions") == {"s": 1})
        cluster.write("s", insert={"port": [["waits", MAX]]})
        await_event(cluster, "", lambda it: it.get("behind"))
        await_floor(cluster)
        cursor, _ = await_event(cluster, "", lambda it: it.get("behind"))
        cluster.ok("operator", "POST", f"{PATH}/acks", {"cursor": cursor})

        cluster.write("s", insert={"port": [["other", MAX - 1]]})
        await_event(cluster, "&after=acked", lambda it: it.get("code") == "query_failed")
        folders = [node["dir"] for node in cluster.nodes("query")]
        cluster.stop()
        for folder in folders:
            shutil.rmtree(folder)
        cluster.start()

        cluster.ok("operator", "PUT", PATH, {"queries": ["sound"]})
        _, event = await_event(cluster, "&after=acked", lambda it: "sound" in it.get("changes", {}))
        assert event["changes"]["sound"] == {"insert": [["other", MAX]], "delete": []}
        assert event["behind"]["waits"]["positions"] == {"s": 1}
