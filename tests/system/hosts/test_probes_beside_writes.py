"""A host answers its probes while its gateway takes writes."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import wait_for
from harness.faults import url
from harness.operated import Operated


@pytest.mark.bug(515)
def test_a_host_whose_gateway_takes_writes_is_ready():
    def write():
        while not is_over.is_set():
            cluster.once("source:s", "POST", "/v1/sources/s/transactions", {}, url=url(1), timeout=5)

    is_over = threading.Event()
    with Operated("--shards", 1) as cluster, ThreadPoolExecutor() as pool:
        cluster.await_probe(1, "/readyz")
        writers = [pool.submit(write) for _ in range(4)]
        try:
            is_ready = wait_for(lambda: all(cluster.probe(1, "/readyz")[0] == 200 for _ in range(15)), 30)
        finally:
            is_over.set()
        for writer in writers:
            writer.result()
        assert is_ready, "the host fails its probe again and again"
