"""A gateway that has been paused for seconds still serves a source's fresh tokens without the registry."""

import os
import signal
import time

import httpx
import pytest
from harness import Cluster, eventually
from harness.faults import url
from harness.operated import FILES, QUERY
from harness.recovery import is_healthy
from harness.steps import read


@pytest.mark.slow
@pytest.mark.bug(528)
def test_a_paused_gateway_takes_fresh_tokens():
    path, rows = "/v1/sources/s/transactions", {"insert": {"item": [[1]]}}
    with Cluster(FILES, "--shards", 1, "--log-servers", 6, "--move-after", "1h", hosts=3) as cluster:
        eventually(lambda: is_healthy(cluster))
        cluster.register("t", "q", QUERY)
        read(cluster, cluster.write("s", insert={"item": [[0]]}), url=url(3))
        registry = [node["pid"] for node in cluster.nodes("log") if not node.get("sources")]
        gateway = cluster.nodes("gateway", 3)[0]["pid"]
        os.kill(gateway, signal.SIGSTOP)
        time.sleep(0.05)
        cluster.ok("source:s", "POST", path, rows, url=url(1))
        time.sleep(0.1)  # Its cut waits for the gateway.
        for pid in registry:
            os.kill(pid, signal.SIGSTOP)
        time.sleep(4.25)
        os.kill(gateway, signal.SIGCONT)
        time.sleep(4)  # It gives up waiting for cuts.
        headers = {"Authorization": f"Bearer {cluster.token('source:s', iat=time.time())}"}
        headers["Origin"] = "null"  # So it is not redirected.
        # With a producer, the gateway sends it again if the source has a new leader.
        rows |= {"producer": "p", "seq": 1}
        reply = httpx.post(url(3) + path, json=rows, headers=headers, trust_env=False, timeout=40)
        assert reply.status_code == 200, reply.text
