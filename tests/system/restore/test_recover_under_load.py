"""A folder that `recover` copies while its server takes writes does not pass for a damaged one."""

import itertools
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import Cluster, eventually
from harness.recovery import findings, is_healthy, recover

FILES = {
    "s.dl": ".decl r(n: number, text: symbol)",
    "network.toml": 'sources.s = { schema = "s.dl", keys.r = ["n"] }',
}


@pytest.mark.bug(456)
def test_three_busy_servers_count_as_whole():
    def write():
        for n in itertools.takewhile(lambda _: not is_over.is_set(), itertools.count()):
            cluster.append("s", insert={"r": [[key, f"{n:0900}"] for key in range(100)]})

    is_over = threading.Event()
    with Cluster(FILES) as cluster, ThreadPoolExecutor() as pool:
        eventually(lambda: is_healthy(cluster))
        cluster.write("s", insert={"r": [[0, ""]]})
        writer = pool.submit(write)
        try:
            for _ in range(8):
                assert findings(recover(cluster), "few_replicas") == []
        finally:
            is_over.set()
        writer.result()
