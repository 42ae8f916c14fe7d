"""A Postgres sink goes on once a query that a revision broke has been deleted."""

from contextlib import suppress
from subprocess import CalledProcessError

import pytest
from harness import Cluster, Postgres, eventually, wait_for
from harness.command import start
from harness.steps import run

FILES = {
    "network.toml": "sources.s.schema = 's.dl'\nviews.e = { from = 's.e', public = true }",
    "s.dl": ".decl e(vm: symbol, port: number)",
}
ALARMS = ".decl a(vm: symbol, port: number) .output a a(vm, port) :- e(vm, port)."
VIEW = "\nviews.f = { from = 's.e', public = true }"


def subscribe(cluster, queries, *flags):
    for name, rules in queries.items():
        cluster.ok("operator", "PUT", f"/v1/queries/{name}", rules)
    eventually(lambda: cluster.cli("subscription", "set", "s", ",".join(queries), *flags).returncode == 0)


def select(postgres, statement):
    """Its rows, or None while Postgres is down or lacks a table."""
    with suppress(CalledProcessError):
        return postgres.sql(statement)


@pytest.mark.bug(317)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_sink_passes_a_query_that_a_revision_broke(trigger):
    with Cluster(FILES | {"network.toml": FILES["network.toml"] + VIEW}) as cluster, Postgres() as postgres:
        subscribe(cluster, {"alarms": ALARMS})
        sink = start(cluster, "sink", "postgres", "s", "--database", postgres.url)
        eventually(lambda: select(postgres, "TABLE cutwater_sinks"))
        postgres.stop()
        eventually(lambda: "cannot connect" in sink.said())

        subscribe(cluster, {"alarms": ALARMS, "other": ".decl a(vm: symbol) .output a a(vm) :- f(vm, _)."})
        cluster.ok("operator", "GET", "/v1/queries/other/answer")
        if trigger:
            cluster.define(FILES)
            run(cluster, "apply", cluster.folder / "network.toml", "--break-queries")
        cluster.ok("operator", "DELETE", "/v1/queries/other")
        cluster.write("s", insert={"e": [["vm-1", 22]]})
        postgres.start()

        has_row = wait_for(lambda: select(postgres, "TABLE alarms") == [("vm-1", 22)], 45)
        assert has_row, "the sink never gets past a deleted query: " + sink.said()[-400:]
