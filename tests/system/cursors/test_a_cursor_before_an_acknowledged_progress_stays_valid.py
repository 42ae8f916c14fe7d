"""A subscription's cursors from `unchanged_since` to the acknowledged one stay valid, whatever other tenants do."""

import pytest
from harness import Cluster, events
from harness.steps import await_floor

T, OTHER, S = "tenant:t", "tenant:other", "/v1/subscriptions/s"
FILES = {
    "network.toml": "sources.s.schema = 's.dl'\nviews.e = { from = 's.e', tenant_column = 't' }",
    "s.dl": ".decl e(t: symbol, x: number)",
}
RULES = ".decl q(x: number) .output q q(x) :- e(_, x)."


def following(stream, wanted):
    return next((cursor, event) for kind, cursor, event in stream if kind == wanted)


@pytest.mark.bug(325)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_cursor_before_an_acknowledged_progress_stays_valid(trigger):
    with Cluster(FILES, "--retention", "3s") as cluster:
        for tenant in ("t", "other"):
            cluster.register(tenant, "q", RULES)
        cluster.ok(T, "PUT", S, {"queries": ["q"]})
        cluster.ok(OTHER, "PUT", S, {"queries": ["q"], "hold_above": 2 if trigger else 100})

        # Another tenant's readers, which with the trigger wait at a held diff.
        others = [events(cluster.open(OTHER, "GET", f"{S}/events", url=url)) for url in cluster.urls()]
        for stream in others:
            following(stream, "snapshot")
        cluster.write("s", insert={"e": [["other", x] for x in range(5)]})
        for stream in others:
            following(stream, "waiting" if trigger else "diff")

        response = cluster.open(T, "GET", f"{S}/events")
        stream = events(response)
        following(stream, "snapshot")
        cluster.write("s", insert={"e": [["t", 1]]})
        acted_on, _ = following(stream, "diff")
        progress, _ = following(stream, "progress")
        cluster.ok(T, "POST", f"{S}/acks", {"cursor": progress, "unchanged_since": acted_on})
        response.close()

        cluster.write("s", insert={"e": [["t", 2]]})
        for _ in range(3):
            await_floor(cluster)

        response = cluster.open(T, "GET", f"{S}/events?after={acted_on}")
        assert response.status == 200, f"cursors from `unchanged_since` on must stay valid: {response.read()}"
        _, event = following(events(response), "diff")
        assert event["changes"] == {"q": {"insert": [[2]], "delete": []}}
