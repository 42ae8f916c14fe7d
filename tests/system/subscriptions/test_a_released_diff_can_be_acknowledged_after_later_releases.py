"""A released diff can be acknowledged however late, also when later ones have been released meanwhile.

A reader gets three diffs that were held, and are let go by a release each, or by a higher `hold_above` each. It
acknowledges none until the floor has passed them all. It then acknowledges the first, and resumes there.
"""

import pytest
from harness import Cluster, events
from harness.steps import await_floor

T, S = "tenant:t", "/v1/subscriptions/s"
FILES = {
    "s.dl": ".decl e(t: symbol, x: number)",
    "network.toml": "sources.s.schema = 's.dl'\nviews.e = { from = 's.e', tenant_column = 't' }",
}


@pytest.mark.bug(1271)
@pytest.mark.parametrize("by", ["release", "limit"])
def test_a_released_diff_can_be_acknowledged_after_later_releases(by):
    with Cluster(FILES, "--retention", "3s") as cluster:
        cluster.register("t", "q", ".decl q(x: number) .output q q(x) :- e(_, x).")
        cluster.ok(T, "PUT", S, {"queries": ["q"], "hold_above": 5})
        cursors = []
        with cluster.open(T, "GET", f"{S}/events") as response:
            stream = events(response)
            assert next(kind for kind, _, _ in stream if kind != "progress") == "snapshot"
            for size in 10, 20, 30:
                cluster.write("s", insert={"e": [["t", 100 * size + x] for x in range(size)]})
                notice = next(event for kind, _, event in stream if kind == "waiting")
                if by == "release":
                    cluster.ok(T, "POST", f"{S}/release", {"cursor": notice["cursor"]})
                else:
                    cluster.ok(T, "PUT", S, {"queries": ["q"], "hold_above": size})
                cursors.append(next(cursor for kind, cursor, _ in stream if kind == "diff"))
        await_floor(cluster)

        status, reply = cluster.call(T, "POST", f"{S}/acks", {"cursor": cursors[0]})
        assert status == 204, reply
        cluster.ok(T, "PUT", S, {"queries": ["q"]})
        with cluster.open(T, "GET", f"{S}/events?after=acked&replay=false") as response:
            diff = next(event for kind, _, event in events(response) if kind == "diff")
        assert sorted(diff["changes"]["q"]["insert"]) == [[x] for x in (*range(2000, 2020), *range(3000, 3030))]
