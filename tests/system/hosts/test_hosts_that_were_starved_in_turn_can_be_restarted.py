"""A reader that waits for a starved program holds up no restart, though it has loaded."""

import pytest
from harness import eventually, wait_for
from harness.faults import limit
from harness.operated import Operated
from harness.steps import failure, is_served, status

RULES = """.decl item, twice(key: number) .input item .output twice .decl far(n: number, m: number)
far(x, i) :- item(x), i = range(0, x). twice(x) :- item(x), x = count : { far(x, m), far(x, m + 0) }."""


@pytest.mark.timeout(400)
@pytest.mark.bug(447)
@pytest.mark.slow
@pytest.mark.parametrize("in_turn", [True, False], ids=["trigger", "control"])
def test_hosts_that_were_starved_in_turn_can_be_restarted_by_the_probes(in_turn):
    def nodes(*prefixes):
        return {
            it["name"]: (it["health"], it["cut"]) for it in status(cluster)["nodes"] if it["name"].startswith(prefixes)
        }

    def await_probe(host, path):
        assert wait_for(lambda: cluster.probe(host, path)[0] == 200, 90), (
            f"host {host}, {path}: {cluster.probe(host, path)} {nodes('p-', 'query-0')}"
        )

    cluster = Operated()
    cluster.define({"p.dl": RULES})
    with cluster:
        assert is_served(cluster, cluster.write("s", insert={"item": [[2_500_000]]}), patience=100)
        unlimited = cluster.binary
        limit(cluster, "-d", 300 << 10)
        if in_turn:
            for host in 1, 2, 3:
                cut = status(cluster)["cut"] + 3
                eventually(lambda cut=cut: all((at or 0) > cut for _, at in nodes("query-0").values()), 100)
                cluster.stop(host)
                cluster.launch(host)
        else:
            cluster.stop()
            cluster.start()
        eventually(lambda: failure(cluster) and {it for it, _ in nodes("p-").values()} == {"failed"}, 60)
        cluster.binary = unlimited
        for host in 1, 2, 3:
            await_probe(host, "/stoppable")
            cluster.stop(host)
            cluster.launch(host)
            await_probe(host, "/readyz")
        assert is_served(cluster, cluster.write("s", insert={"item": [[2]]}))
