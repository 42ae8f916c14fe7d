"""`revoke` voids what a gateway has served while its clock was ahead and the registry out of reach."""

import os
import signal
import time

import httpx
import pytest
from harness import Cluster, eventually
from harness.clocks import FAST_CLOCK
from harness.faults import library, url
from harness.operated import FILES, QUERY
from harness.recovery import is_healthy


def write(token, host):
    """With an `Origin` it is not redirected."""
    headers, body = {"Authorization": f"Bearer {token}", "Origin": "null"}, {"insert": {"item": [[1]]}}
    target = url(host) + "/v1/sources/s/transactions"
    return httpx.post(target, json=body, headers=headers, trust_env=False, timeout=40).status_code


@pytest.mark.bug(525)
def test_a_fast_gateway_without_cuts_serves_no_token_that_outlasts_a_revocation(monkeypatch):
    cluster = Cluster(FILES, "--shards", 1, "--log-servers", 6, "--move-after", "1h", hosts=3)
    monkeypatch.setenv("LD_PRELOAD", library(cluster, FAST_CLOCK))
    launch = cluster.launch

    def launch_with_clock(host):
        with monkeypatch.context() as own:
            own.setenv("AHEAD", str(cluster.folder / f"ahead-{host}"))
            launch(host)

    cluster.launch = launch_with_clock
    with cluster:
        eventually(lambda: is_healthy(cluster))
        (cluster.folder / "ahead-3").write_bytes(bytes(600))
        cluster.ok("tenant:t", "PUT", "/v1/queries/q", QUERY, url=url(3))
        position = cluster.write("s", insert={"item": [[0]]})
        cluster.ok("tenant:t", "GET", f"/v1/queries/q/answer?at_least=s:{position}", url=url(3))
        registry = [node["pid"] for node in cluster.nodes("log") if not node.get("sources")]
        for pid in registry:
            os.kill(pid, signal.SIGSTOP)
        eventually(lambda: cluster.once("tenant:t", "GET", "/v1/gateways", url=url(3))[0] == 503)
        eventually(lambda: write(cluster.token("source:s", iat=time.time()), 3) == 200)
        early = cluster.token("source:s", iat=time.time() + 600)
        before = write(early, 3)
        for pid in registry:
            os.kill(pid, signal.SIGCONT)
        cluster.ok("operator", "POST", "/v1/revocations", {"subject": "source:s"}, url=url(1))
        after = eventually(lambda: (code := write(early, 1)) != 503 and code)
        assert before == 503 or after == 401, f"it got {before} before the revocation, and {after} after it"
