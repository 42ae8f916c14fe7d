"""A log server that dials its mates, and that nobody can dial, leads no log.

All packets to the first log server's port are dropped. It has dialed the others, so their links stay. Every source must
take writes at the other hosts' gateways, also one that has been idle. Once the packets pass, the server leads again.
"""

import re

import pytest
from harness import Cluster, eventually, wait_for
from harness.faults import filter_packets, leader_first, pass_packets, url

SOURCES = "abc"
FILES = {"network.toml": "".join(f'sources.{it}.schema = "s.dl"\n' for it in SOURCES), "s.dl": ".decl n(x: number)"}


@pytest.mark.bug(1371)
@pytest.mark.no_handicap("late-replica", "new-leader", reason="it needs to know which server leads")
def test_a_leader_that_nobody_can_dial_gives_way():
    with Cluster(FILES, "--shards", 1, "--gateways", 3, "--move-after", "10m", hosts=3) as cluster:

        def takes(source, seq):
            body = {"producer": "p", "seq": seq, "insert": {"n": [[seq]]}}
            path = f"/v1/sources/{source}/transactions"
            code, answer = cluster.once(f"source:{source}", "POST", path, body, url=url(2), timeout=3)
            return code == 200 and answer["position"] == seq

        def led_by_first():
            return [it for it in SOURCES if leader_first(cluster, f"source-{it}")[0] == 1]

        for source in SOURCES:
            eventually(lambda source=source: takes(source, 1))
        eventually(led_by_first)
        first = cluster.node("log-0")
        filter_packets(f"ip daddr {first['host']} tcp dport {first['port']} drop")
        for source in SOURCES:
            assert wait_for(lambda source=source: takes(source, 2), 40), f"{source} takes no write"
        assert re.search("more gateways reach log-[12] than the leader", cluster.log(1))

        pass_packets()
        assert wait_for(led_by_first, 40)
