"""Beyond the retention, an id stands for an acknowledged one if only progress lay between them."""

import pytest
from harness import Cluster, events, wait_for
from harness.steps import await_floor

T, S = "tenant:t", "/v1/subscriptions/s"
FILES = {
    "s.dl": ".decl r(n: number)",
    "network.toml": 'sources.s.schema = "s.dl"\nviews.r = { from = "s.r", public = true }',
}
STREAMS = {"watch": "/v1/watch?queries=q&progress_ms=50", "subscription": f"{S}/events?progress_ms=50"}


def following(cluster, target, *kinds):
    """The ids and the documents of the next events of these kinds, one after the other."""
    with cluster.open(T, "GET", target) as response:
        assert response.status == 200, response.read()
        stream = events(response)
        return [next((id_, event) for kind, id_, event in stream if kind == wanted) for wanted in kinds]


def expire_with(cluster, n):
    """Inserts a row, and has the floor pass that diff."""
    for _ in range(2):
        cluster.write("s", insert={"r": [[n]]})
    await_floor(cluster)


@pytest.mark.parametrize(
    ("stream", "acknowledged", "resumed"),
    [
        ("watch", "snapshot", "progress"),
        ("watch", "snapshot", "progress after acked"),
        ("subscription", "snapshot", "progress"),
        ("subscription", "progress", "snapshot"),
        ("subscription", "progress after acked", "snapshot"),
    ],
)
def test_a_client_needs_only_its_last_id(stream, acknowledged, resumed):
    def acknowledge(cursor):
        if stream == "watch":
            cluster.ok(T, "POST", "/v1/acks", {"queries": ["q"], "cursor": cursor})
        else:
            cluster.ok(T, "POST", f"{S}/acks", {"cursor": cursor})

    with Cluster(FILES, "--retention", "15s") as cluster:
        cluster.register("t", "q", ".decl q(n: number) .output q q(n) :- r(n).")
        cluster.ok(T, "PUT", S, {"queries": ["q"]})
        (snapshot, _), (progress, _) = following(cluster, STREAMS[stream], "snapshot", "progress")
        ids = {"snapshot": snapshot, "progress": progress}
        acknowledge(ids.get(acknowledged, snapshot))
        [(ids["progress after acked"], _)] = following(cluster, f"{STREAMS[stream]}&after=acked", "progress")
        acknowledge(ids[acknowledged])

        expire_with(cluster, 1)
        [(_, diff)] = following(cluster, f"{STREAMS[stream]}&after={ids[resumed]}", "diff")
        assert diff["changes"] == {"q": {"insert": [[1]], "delete": []}}


def test_that_one_query_has_not_changed_says_nothing_of_another():
    with Cluster(FILES, "--retention", "15s") as cluster:
        cluster.register("t", "other", ".decl q(n: number) .output q q(n) :- r(n).")
        cluster.register("t", "q", ".decl q(n: number) .output q q(n) :- r(n), n < 0.")
        with cluster.open(T, "GET", STREAMS["watch"]) as response:
            stream = ((id_, event) for _, id_, event in events(response) if id_)
            cluster.ok(T, "POST", "/v1/acks", {"queries": ["q", "other"], "cursor": next(stream)[0]})
            position = cluster.write("s", insert={"r": [[1]]})
            progress = next(id_ for id_, event in stream if event["positions"].get("s") == position)
        expire_with(cluster, -1)
        following(cluster, f"{STREAMS['watch']}&after={progress}", "diff")

        def is_refused_for_the_other():
            with cluster.open(T, "GET", f"/v1/watch?queries=other&after={progress}") as response:
                return response.status == 410

        assert wait_for(is_refused_for_the_other), "the client would get a row that it has"
