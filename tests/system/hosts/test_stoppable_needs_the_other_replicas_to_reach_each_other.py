"""`/stoppable` is not `200` at a host while the other two log servers cannot reach each other."""

import os
import time

import pytest
from harness.faults import filter_packets, leader_first
from harness.operated import Operated


class Marked(Operated):
    """Each host runs in a group of its own, by which the filter knows its packets. All come from 127.0.0.1."""

    def launch(self, host=1, *flags, join=False):
        os.setgid(7000 + host)
        super().launch(host, *flags, join=join)
        os.setgid(0)


@pytest.mark.bug(347)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_stoppable_needs_the_other_replicas_to_reach_each_other(trigger):
    with Marked("--gateways", 3, "--shards", 1) as cluster:
        for host in (1, 2, 3):
            cluster.await_probe(host, "/stoppable")
        time.sleep(3)
        host, one, other = leader_first(cluster, "cuts")
        if trigger:
            # Only to the nodes' ports, since the replies to every host go to 127.0.0.1.
            rule = "meta skgid {} ip daddr 127.0.0.{} tcp dport < 32768 drop"
            filter_packets(rule.format(7000 + one, other), rule.format(7000 + other, one), hook="output")
        time.sleep(15)
        cluster.append("s", insert={"item": [[1]]})

        if cluster.probe(host, "/stoppable")[0] == 200:
            health = {node["health"] for node in cluster.ok("operator", "GET", "/v1/status")["nodes"]}
            cluster.stop(host)
            write = "source:s", "POST", "/v1/sources/s/transactions", {"insert": {"item": [[2]]}}
            status, answer = cluster.call(*write, timeout=5, patience=30)
            assert status == 200, f"the host was stoppable, the nodes were {health}, and for 30 s: {answer}"
