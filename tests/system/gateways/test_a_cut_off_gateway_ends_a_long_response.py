"""A gateway that cannot learn of a revocation breaks its long responses off."""

import http.client
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest
from harness import Cluster
from harness.faults import url

FILES = {
    "s.dl": ".decl item(t: symbol, text: symbol)\n",
    "network.toml": 'sources.s.schema = "s.dl"\nviews.item = { from = "s.item", tenant_column = "t" }\n',
}


@pytest.mark.slow
@pytest.mark.bug(359)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
@pytest.mark.parametrize("kind", ["ask"])
def test_a_cut_off_gateway_ends_a_long_response(trigger, kind):
    with Cluster(FILES, "--shards", 1, "--move-after", "1h", hosts=3) as cluster:
        cluster.register("t", "q", ".decl q(text: symbol)\n.output q\nq(x) :- item(_, x).")
        for _ in range(4):
            cluster.write("s", insert={"item": [["t", os.urandom(500).hex()] for _ in range(10_000)]})
        cluster.ok("tenant:t", "GET", "/v1/queries/q/answer?at_least=s:4")
        request = {
            "answer": ("GET", "/v1/queries/q/answer"),
            "watch": ("GET", "/v1/watch?queries=q"),
            "ask": ("POST", "/v1/ask", {"rules": ".decl q(text: symbol) .output q q(x) :- item(_, x)."}),
        }
        response = cluster.open("tenant:t", *request[kind])
        assert response.status == 200, response.read()
        host = int(response.fp.raw._sock.getpeername()[0].split(".")[3])
        if trigger:
            os.kill(cluster.ups[host].pid, signal.SIGSTOP)

        def revoke():
            cluster.ok("operator", "POST", "/v1/revocations", {"subject": "tenant:t"}, url=url(host % 3 + 1))
            time.sleep(6)
            return cluster.once("tenant:t", "GET", "/v1/gateways", url=url(host))[0]

        revoking, late = ThreadPoolExecutor().submit(revoke), 0
        with suppress(OSError, http.client.HTTPException):
            while not revoking.done() and response.read(32768):
                time.sleep(0.1)
            while part := response.read(65536):
                late += len(part)
        assert revoking.result() in (401, 503)
        assert late < 10e6, f"{late} bytes came over 6 s after `revoke` had succeeded"
