"""A query's diffs and cursors stand, though its tenant turns out to have been beyond its quota while a view lagged.

`steady` reads a program, whose copies are paused. `alarm` and `calm` read a source, and go on. Each of the first two
comes to 600 rows, of a quota of 1,000.
"""

import signal
import time
from contextlib import contextmanager

import pytest
from harness import Cluster, events, eventually
from harness.steps import ended, is_served, read

FILES = {
    "s.dl": ".decl e, f(t: symbol, x: number)",
    "p.dl": ".decl e, o(t: symbol, x: number) .input e .output o o(t, x) :- e(t, x).",
    "network.toml": """sources.s.schema = "s.dl"
        programs.p = { rules = "p.dl", inputs = { e = "s.e" } }
        views.o = { from = "p.o", tenant_column = "t" }
        views.f = { from = "s.f", tenant_column = "t" }
        quotas.default.rows = 1000""",
}
QUERIES = {"steady": "o(_, x)", "alarm": "f(_, x)", "calm": "f(_, x), x = 599"}
MANY = [["t", x] for x in range(600)]


def begin(cluster, **rows):
    for name, body in QUERIES.items():
        cluster.register("t", name, f".decl a(x: number) .output a a(x + 1) :- {body}.")
    position = cluster.write("s", insert={"f": [["t", -1]]} | rows)
    assert not ended(cluster, position, QUERIES)
    return position


def stream(cluster, parameters):
    """Each snapshot and each diff."""
    deadline = time.monotonic() + 120
    response = cluster.open("tenant:t", "GET", f"/v1/watch?{parameters}")
    assert response.status == 200, response.read()
    for kind, cursor, event in events(response):
        assert time.monotonic() < deadline and kind != "error", event
        if kind in ("snapshot", "diff"):
            change = next(iter(event["changes"].values()), {"insert": [], "delete": []})
            yield cursor, sorted(change["insert"]), sorted(change["delete"])


def acknowledge(cluster, cursor):
    cluster.ok("tenant:t", "POST", "/v1/acks", {"queries": ["alarm"], "cursor": cursor})


@contextmanager
def lagging(cluster):
    copies = [node["name"] for node in cluster.nodes("program")]
    for copy in copies:
        cluster.signal(copy, signal.SIGSTOP)
    yield
    for copy in copies:
        cluster.signal(copy, signal.SIGCONT)


@pytest.mark.bug(910)
def test_a_query_that_lacks_room_is_not_served_ahead():
    with Cluster(FILES) as cluster:
        position = begin(cluster, e=MANY)
        calm = stream(cluster, f"queries=calm&at_least=s:{position}")
        next(calm)
        with lagging(cluster):
            position = cluster.write("s", insert={"f": MANY})
            assert next(calm)[1] == [[600]]
            answer = cluster.ok("tenant:t", "GET", "/v1/queries/alarm/answer?stale=ok")
            acknowledge(cluster, answer["cursor"])
        eventually(lambda: read(cluster, position, "alarm")[0] == 409)
        position = cluster.write("s", delete={"f": MANY[2:]})
        eventually(lambda: is_served(cluster, position, "alarm"))
        _, inserts, deletes = next(stream(cluster, "queries=alarm&after=acked&replay=false"))
        assert sorted(row for row in answer["rows"] + inserts if row not in deletes) == [[0], [1], [2]]


@pytest.mark.bug(910)
def test_the_query_that_has_lagged_gives_way():
    with Cluster(FILES) as cluster:
        alarm = stream(cluster, f"queries=alarm&at_least=s:{begin(cluster)}")
        first, *_ = next(alarm)
        with lagging(cluster):
            cluster.write("s", insert={"e": MANY})
            cluster.write("s", insert={"f": MANY})
            position = cluster.write("s", delete={"f": MANY[:1]})
            served = [next(alarm), next(alarm)]
            acknowledge(cluster, served[0][0])
        assert ended(cluster, position, ["steady"]) == ["steady"]

        for restarts in False, True:
            for node in cluster.nodes("query") if restarts else ():
                cluster.signal(node["name"], signal.SIGKILL)
            eventually(lambda: is_served(cluster, position, "alarm"))
            replay = stream(cluster, f"queries=alarm&after={first}")
            assert [next(replay), next(replay)] == served
            assert next(stream(cluster, "queries=alarm&after=acked&replay=false")) == served[1]
        position = cluster.write("s", delete={"f": MANY})
        eventually(lambda: is_served(cluster, position, "steady"))
