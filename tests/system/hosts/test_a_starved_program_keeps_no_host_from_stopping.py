"""Hosts whose program is starved by a lowered `ulimit` can be restarted in turn."""

import pytest
from harness import eventually, wait_for
from harness.faults import limit
from harness.operated import Operated
from harness.steps import failure, is_served

RULES = """.decl item, twice(key: number) .input item .output twice .decl far(n: number, m: number)
far(x, i) :- item(x), i = range(0, x). twice(x) :- item(x), x = count : { far(x, m), far(x, m + 0) }."""


@pytest.mark.bug(372)
@pytest.mark.slow
@pytest.mark.timeout(300)
def test_a_starved_program_keeps_no_host_from_stopping():
    cluster = Operated()
    cluster.define({"p.dl": RULES})
    with cluster:
        assert is_served(cluster, cluster.write("s", insert={"item": [[2_500_000]]}))
        unlimited = cluster.binary
        cluster.stop()
        limit(cluster, "-d", 300 << 10).start()
        eventually(lambda: failure(cluster), 60)
        cluster.binary, refusals = unlimited, {}
        for host in 1, 2, 3:
            if not wait_for(lambda host=host: cluster.probe(host, "/stoppable")[0] == 200, 15 if refusals else 90):
                refusals[host] = cluster.probe(host, "/stoppable")[1]
            cluster.stop(host)
            cluster.launch(host)
            cluster.await_probe(host, "/readyz")
        assert is_served(cluster, cluster.write("s", insert={"item": [[2]]}))
        assert not refusals, f"only restarts against the probe have mended it: {refusals}"
