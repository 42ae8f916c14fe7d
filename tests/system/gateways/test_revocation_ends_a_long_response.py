"""Once `revoke` has succeeded, a large response that had begun does not go on to the revoked token."""

import http.client
import os
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest
from harness import Cluster

FILES = {
    "s.dl": ".decl item(t: symbol, text: symbol)\n",
    "network.toml": 'sources.s.schema = "s.dl"\nviews.item = { from = "s.item", tenant_column = "t" }\n',
}


@pytest.mark.bug(359)
@pytest.mark.parametrize("target", ["/v1/queries/q/answer?", "/v1/watch?queries=q&"], ids=["answer", "watch"])
def test_no_answer_goes_on_to_a_revoked_token(target):
    with Cluster(FILES) as cluster:
        cluster.register("t", "q", ".decl q(text: symbol)\n.output q\nq(x) :- item(_, x).")
        for _ in range(4):
            cluster.write("s", insert={"item": [["t", os.urandom(500).hex()] for _ in range(10_000)]})
        response = cluster.open("tenant:t", "GET", target + "at_least=s:4")
        assert response.status == 200

        def revoke():
            assert cluster.cli("revoke", "tenant:t").returncode == 0
            assert cluster.call("tenant:t", "GET", "/v1/queries")[0] == 401

        revoking, late = ThreadPoolExecutor().submit(revoke), 0
        with suppress(OSError, http.client.HTTPException):
            while not revoking.done() and response.read(16384):
                time.sleep(0.1)
            while late < 30e6 and (part := response.read(65536)):
                late += len(part)
        revoking.result()
        assert late < 10e6, f"{late} bytes were served to the token after `revoke` had succeeded"
