"""A write that takes long from its gateway to its log is written, and the leader stays.

The gateway of a fourth host reaches the log servers at 40 Mbit/s, and is sent 40 MB. The control writes 10 MB.
"""

import base64
import os
import subprocess
import time

import pytest
from harness import Cluster, eventually
from harness.faults import links, url

FILES = {"network.toml": 'sources.s.schema = "s.dl"\n', "s.dl": ".decl doc(k: number, text: symbol)"}


def tc(words):
    subprocess.run(["tc", *words.split()], check=True)


@pytest.mark.slow
@pytest.mark.no_handicap("new-leader", reason="it asserts that the leader stays")
@pytest.mark.bug(1460)
@pytest.mark.timeout(240)
@pytest.mark.parametrize("megabytes", [40, 10], ids=["trigger", "control"])
def test_a_large_write_arrives_over_a_slow_link(megabytes):
    with Cluster(FILES, "--shards", 1, "--gateways", 4, hosts=4) as cluster:

        def write(seq, rows, host):
            body = {"producer": "p", "seq": seq, "insert": {"doc": rows}}
            return cluster.once("source:s", "POST", "/v1/sources/s/transactions", body, url=url(host), timeout=70)

        for host in 1, 2, 3, 4:
            eventually(lambda host=host: write(host, [[0, "a"]], host)[0] == 200)
        time.sleep(3)
        gateway = cluster.nodes("gateway", 4)[0]
        tc("qdisc add dev lo root handle 1: htb")
        tc("class add dev lo parent 1: classid 1:1 htb rate 40mbit burst 128k cburst 128k")
        for server in cluster.nodes("log"):
            for port in links(gateway, server).strip("{ }").split(","):
                match = f"match ip sport {port} 0xffff match ip dport {server['port']} 0xffff"
                tc(f"filter add dev lo parent 1: protocol ip u32 {match} flowid 1:1")
        rows = [[k, base64.b64encode(os.urandom(75_000)).decode()] for k in range(1, megabytes * 10 + 1)]
        status, answer = write(9, rows, 4)
        transfers = sum(cluster.log(host).count("more gateways reach") for host in (1, 2, 3))
        assert (status, transfers) == (200, 0), f"{transfers} transfers of leadership, and {answer}"
