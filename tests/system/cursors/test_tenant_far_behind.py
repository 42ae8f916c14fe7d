"""An acknowledged cursor outlasts the loss of its evaluators' disks, however far behind its tenant is."""

import signal
import tempfile
from pathlib import Path

import pytest
from harness import Cluster, events, eventually, wait_for
from harness.steps import await_floor, is_served, read, status

SIZE = 4000
VIEWS = ("vm", "link", "rule", "item")
FILES = {
    "s.dl": """.decl vm(t: symbol, tier: symbol, id: number, g: symbol)
        .decl link(t: symbol, g: symbol, id: number, h: symbol)
        .decl rule(t: symbol, h: symbol, port: number)
        .decl item(t: symbol, n: number)""",
    "network.toml": 'sources.s.schema = "s.dl"\n'
    + "".join(f'views.{it} = {{ from = "s.{it}", tenant_column = "t" }}\n' for it in VIEWS),
}
DEAR = """.decl a(id: number, l: number, port: number) .output a
a(id, l, port) :- vm(_, "prod", id, g), link(_, g, l, h), rule(_, h, port), match("2[0-9]", to_string(port))."""
"""It is cheap to grow view by view, and takes the cube of `SIZE` from scratch."""


def restart_evaluators(cluster, *, lose_disks):
    nodes = [node for node in cluster.nodes("query") if "operator" not in node["name"]]
    for node in nodes:
        cluster.signal(node["name"], signal.SIGSTOP)
    for node in nodes:
        if lose_disks:
            Path(node["dir"]).rename(tempfile.mkdtemp(dir=cluster.folder))
        cluster.signal(node["name"])


def fall_behind(cluster, queries):
    """Acknowledges some queries, and has the floor pass that cursor while their tenant is rebuilt."""
    cluster.register("t", "dear", DEAR)
    cluster.register("t", "q", ".decl a(n: number) .output a a(n) :- item(_, n).")
    for rows in (
        {"vm": [["t", "prod", n, "web"] for n in range(SIZE)]},
        {"link": [["t", "web", n, "x"] for n in range(SIZE)]},
        {"rule": [["t", "x", 1024 + n] for n in range(SIZE)]},
    ):
        assert is_served(cluster, cluster.write("s", insert=rows), "dear")
    await_floor(cluster)
    cursor = read(cluster, cluster.write("s", insert={"item": [["t", 1]]}))[1]["cursor"]
    cluster.ok("tenant:t", "POST", "/v1/acks", {"queries": queries, "cursor": cursor})
    position = cluster.write("s", insert={"item": [["t", 2]]})
    assert is_served(cluster, position)
    cut = status(cluster)["cut"]

    restart_evaluators(cluster, lose_disks=True)
    eventually(lambda: status(cluster)["floor"] > cut, 900, pause=1)
    assert not is_served(cluster, position, patience=0, timeout=2), "the rebuild is too short"
    return cursor, position


@pytest.mark.slow
@pytest.mark.timeout(1200)
@pytest.mark.bug(132)
@pytest.mark.parametrize("lose_disks", [True, False], ids=["trigger", "control"])
def test_an_acknowledged_cursor_outlasts_a_rebuild_that_the_floor_does_not_wait_for(lose_disks):
    with Cluster(FILES, "--retention", "10s") as cluster:
        cursor, position = fall_behind(cluster, ["q"])
        restart_evaluators(cluster, lose_disks=lose_disks)
        cluster.ok("tenant:t", "DELETE", "/v1/queries/dear")
        assert is_served(cluster, position)
        with cluster.open("tenant:t", "GET", f"/v1/watch?queries=q&after={cursor}") as response:
            assert response.status != 410, "the cursor is gone"
            diff = next(data for kind, _, data in events(response) if kind == "diff")
        assert diff["changes"]["q"]["insert"] == [[2]]


@pytest.mark.slow
@pytest.mark.timeout(1200)
@pytest.mark.bug(132)
@pytest.mark.parametrize("quota", ["", 'quotas.default.saved_answers = "16KiB"'], ids=["usual quota", "small quota"])
def test_the_cursor_of_the_query_that_is_slow_to_rebuild_outlasts_the_disks_too(quota):
    with Cluster(FILES | {"network.toml": FILES["network.toml"] + quota}, "--retention", "10s") as cluster:
        cursor, position = fall_behind(cluster, ["dear", "q"])
        restart_evaluators(cluster, lose_disks=True)

        def resume(query):
            with cluster.open("tenant:t", "GET", f"/v1/watch?queries={query}&after={cursor}") as response:
                return response.status

        is_gone = wait_for(lambda: resume("dear") == 410, 60, pause=1)
        cluster.ok("tenant:t", "DELETE", "/v1/queries/dear")
        assert is_served(cluster, position)
        assert resume("q") == 200, "the cheap query has lost its cursor with the dear one"
        assert not is_gone, "the dear query's cursor is gone"
