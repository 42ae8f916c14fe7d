"""A gateway that returns from a pause serves no token that was revoked meanwhile."""

import os
import signal
import time

import pytest
from harness import Cluster
from harness.faults import url

FILES = {
    "s.dl": ".decl e(t: symbol, s: symbol)",
    "network.toml": '[sources.s]\nschema = "s.dl"\n[views.e]\nfrom = "s.e"\ntenant_column = "t"\n',
}


@pytest.mark.bug(301)
def test_a_revoked_token_is_not_served_by_a_returning_gateway():
    with Cluster(FILES, hosts=3) as cluster:
        cluster.register("acme", "q", ".decl q(s: symbol) .output q q(s) :- e(_, s).")
        cluster.ok("tenant:acme", "GET", "/v1/queries/q/answer", url=url(3))
        supervisor, nodes = cluster.ups[3].pid, [node["pid"] for node in cluster.nodes(host=3)]
        for pid in [supervisor, *nodes]:
            os.kill(pid, signal.SIGSTOP)
        cluster.ok("operator", "POST", "/v1/revocations", {"subject": "tenant:acme"}, url=url(1))
        row = {"insert": {"e": [["acme", "written after the revocation"]]}}
        cluster.ok("source:s", "POST", "/v1/sources/s/transactions", row, url=url(1))
        for pid in nodes:
            os.kill(pid, signal.SIGCONT)

        # The harness's tokens have no `iat`, so all of them are void now.
        served, deadline = [], time.monotonic() + 4
        while time.monotonic() < deadline:
            status, answer = cluster.once("tenant:acme", "GET", "/v1/queries/q/answer", url=url(3), timeout=0.5)
            served += [answer["rows"]] if status == 200 else []
            time.sleep(0.005)
        os.kill(supervisor, signal.SIGCONT)
        assert not served, f"a revoked token got {len(served)} answers, such as {served[-1]}"
