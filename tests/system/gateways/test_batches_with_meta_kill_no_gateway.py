"""Valid batches, which together fit the gateway's budget for bodies, take memory in proportion.

Four sources each send one gateway a batch of 48 MiB, whose 4,194,300 transactions are `{"meta":{}}`. In the control
they are `{}`, padded with spaces to the same length. It needs four cores, as those bound how many are parsed at
once.
"""

import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness import Cluster

FILES = {"s.dl": ".decl e(n: number)", "network.toml": "".join(f'sources.s{n}.schema = "s.dl"\n' for n in range(4))}


@pytest.mark.bug(1333)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_batches_with_meta_kill_no_gateway(trigger):
    body = b'{"transactions":[' + b",".join([b'{"meta":{}}' if trigger else b"{}         "] * 4_194_300) + b"]}"
    with Cluster(FILES) as cluster, ThreadPoolExecutor(4) as pool:
        gateway = cluster.nodes("gateway")[0]

        def write(n):
            return cluster.once(f"source:s{n}", "POST", f"/v1/sources/s{n}/batches", body, url=gateway["url"])[0]

        assert set(pool.map(write, range(4))) <= {200, 503}
        peak = int(re.findall(r"VmHWM:\s+(\d+)", Path(f"/proc/{gateway['pid']}/status").read_text())[0]) >> 10
        assert peak < 3 * 320, f"the gateway has taken {peak} MiB"
