"""A stream may name only the positions that have moved."""

from urllib.request import Request, urlopen

import pytest
from harness import Cluster, events

SOURCES = [f"s{n}" for n in range(20)]
NETWORK = (
    "".join(f'sources.{name}.schema = "s.dl"\n' for name in SOURCES) + 'views.n = { from = "s*.n", public = true }'
)
WRITTEN = ["s3", "s17", "s3"]


@pytest.fixture(scope="module")
def written():
    """The cluster, a cursor, and the whole diffs after that."""
    with Cluster({"network.toml": NETWORK, "s.dl": ".decl n(x: number)"}) as cluster:
        cluster.register("t", "q", ".decl q(x: number) .output q q(x) :- n(x).")
        cursor = cluster.ok("tenant:t", "GET", "/v1/queries/q/answer")["cursor"]
        for number, source in enumerate(WRITTEN):
            cluster.write(source, insert={"n": [[number]]})
        yield cluster, cursor, diffs(raw(cluster, f"after={cursor}"))


def raw(cluster, parameters, accept="text/event-stream"):
    headers = {"Authorization": f"Bearer {cluster.token('tenant:t')}", "Accept": accept}
    response = urlopen(Request(f"{cluster.urls()[0]}/v1/watch?queries=q&{parameters}", headers=headers), timeout=40)
    return (data for _, _, data in events(response))


def diffs(stream):
    changing = (event for event in stream if event["changes"].get("q", {}).get("insert"))
    return [next(changing) for _ in WRITTEN]


def test_only_a_stream_that_asks_for_it_lacks_positions(written):
    cluster, cursor, whole = written
    assert all(set(event["positions"]) == set(SOURCES) and "moved" not in event for event in whole)
    _, *later = diffs(raw(cluster, f"after={cursor}", "text/event-stream; positions=moved"))
    assert [(it["moved"], it["positions"]) for it in later] == [(True, {"s17": 1}), (True, {"s3": 2})]
