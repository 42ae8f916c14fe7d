"""A subscription's columns at a cursor are those of the query that it had there, or the request is refused."""

import pytest
from harness import Cluster, events
from harness.steps import await_floor

T, S = "tenant:t", "/v1/subscriptions/s"
FILES = {
    "network.toml": "sources.s.schema = 's.dl'\nviews.e = { from = 's.e', public = true }",
    "s.dl": ".decl e(vm: symbol, port: number)",
}


@pytest.mark.bug(299)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_columns_are_those_at_the_cursor(trigger):
    with Cluster(FILES, "--retention", "3s" if trigger else "10m") as cluster:
        cluster.register("t", "q", ".decl q(port: number) .output q q(p) :- e(_, p).")
        cluster.ok(T, "PUT", S, {"queries": "*"})
        response = cluster.open(T, "GET", f"{S}/events")
        cursor = next(cursor for kind, cursor, _ in events(response) if kind == "snapshot")
        cluster.ok(T, "POST", f"{S}/acks", {"cursor": cursor})
        response.close()
        cluster.ok(T, "DELETE", "/v1/queries/q")
        cluster.register("t", "q", ".decl q(vm: symbol, port: number) .output q q(vm, p) :- e(vm, p).")
        for _ in range(2 * trigger):
            await_floor(cluster)

        status, columns = cluster.call(T, "GET", f"{S}/columns?query=q&cursor={cursor}")
        assert status == 410 or columns == [{"name": "port", "type": "number"}], "these are not the cursor's columns"


@pytest.mark.bug(299)
def test_beyond_the_retention_and_a_restart_no_cursor_has_the_columns_of_another():
    with Cluster(FILES, "--retention", "3s") as cluster:
        cluster.register("t", "q", ".decl q(port: number) .output q q(p) :- e(_, p).")
        cluster.ok(T, "PUT", S, {"queries": "*"})
        cursors = [cluster.ok(T, "GET", "/v1/queries/q/answer")["cursor"]]
        cluster.ok(T, "DELETE", "/v1/queries/q")
        cluster.register("t", "q", ".decl q(vm: symbol) .output q q(vm) :- e(vm, _).")
        cursors.append(cluster.ok(T, "GET", "/v1/queries/q/answer")["cursor"])
        cluster.ok(T, "POST", f"{S}/acks", {"cursor": cursors[1]})
        for _ in range(3):
            await_floor(cluster)
        cluster.stop()
        cluster.start()
        older, acked = (cluster.call(T, "GET", f"{S}/columns?query=q&cursor={cursor}") for cursor in cursors)
        assert acked == (200, [{"name": "vm", "type": "symbol"}])
        # A gateway that starts may still be sent cuts below the floor.
        assert older[0] == 410 or older == (200, [{"name": "port", "type": "number"}])
