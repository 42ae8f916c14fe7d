"""A leader holds little of what a slow replica has yet to get, however many reads it serves meanwhile.

Every process may take 300 MiB. A follower is paused while a source gets 200 MB of rows and is read 2,000 times. Then it
runs for just long enough to answer the heartbeats of those reads, and at last for good.
"""

import os
import signal
import time

import pytest
from harness import Cluster, wait_for
from harness.faults import limit
from harness.recovery import is_healthy

FILES = {"s.dl": ".decl document(id: number, text: symbol)\n", "network.toml": 'sources.s.schema = "s.dl"\n'}


@pytest.mark.slow
@pytest.mark.bug(1215)
@pytest.mark.timeout(400)
def test_a_slow_replica_takes_little_of_its_leaders_memory():
    with limit(Cluster(FILES, "--move-after", "10m"), "-d", 300 * 1024) as cluster:
        cluster.write("s", insert={"document": [[0, "first"]]})
        cluster.signal("log-1", signal.SIGSTOP)
        for first in range(1, 200_000, 2_000):
            last = cluster.append("s", insert={"document": [[first + n, os.urandom(500).hex()] for n in range(2_000)]})
        for _ in range(2_000):
            cluster.ok("source:s", "GET", f"/v1/sources/s/transactions?after={last}")
        for _ in range(20):
            cluster.signal("log-1", signal.SIGCONT)
            time.sleep(0.02)
            cluster.signal("log-1", signal.SIGSTOP)
            time.sleep(0.1)
        cluster.signal("log-1", signal.SIGCONT)
        assert wait_for(lambda: is_healthy(cluster), 120)
        assert "a node has ended" not in cluster.log()
