"""A program's `memory` that is lowered in the file of a cluster on one host voids no acknowledged cursor."""

import time

import pytest
from harness import Cluster

NETWORK = """sources.s.schema = "s.dl"
views.o = { from = "p.o", public = true }
[programs.p]
rules = "p.dl"
inputs.i = "s.item"
"""
RULES = """.decl i, o(a: number) .input i .output o .decl b(a: number, c: number)
b(a, c) :- i(a), c = range(0, a + 2).
o(a) :- b(a, c), b(a, c + 1)."""
FILES = {"s.dl": ".decl item(n: number)\n", "p.dl": RULES, "network.toml": NETWORK}


@pytest.mark.bug(345)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_memory_that_is_lowered_at_a_restart_voids_no_cursor(trigger):
    with Cluster(FILES) as cluster:

        def answer(**write):
            return cluster.ok("tenant:t", "GET", f"/v1/queries/q/answer?at_least=s:{cluster.write('s', **write)}")

        cluster.register("t", "q", ".decl q(a: number)\n.output q\nq(a) :- o(a).")
        cursor = answer(insert={"item": [[1], [300_000]]})["cursor"]
        cluster.ok("tenant:t", "POST", "/v1/acks", {"queries": ["q"], "cursor": cursor})
        answer(delete={"item": [[300_000]]})
        time.sleep(2)

        cluster.define({"network.toml": NETWORK + 'memory = "1MiB"\n'})
        if not trigger:
            assert cluster.cli("apply", cluster.folder / "network.toml").returncode == 0
        cluster.stop()
        cluster.start()

        assert sorted(answer(insert={"item": [[2]]})["rows"]) == [[1], [2]]
        watch = cluster.open("tenant:t", "GET", f"/v1/watch?queries=q&after={cursor}")
        assert watch.status == 200, watch.read()
