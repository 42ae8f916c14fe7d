"""A gateway whose machine was frozen with both its clocks during `revoke` serves the revoked tokens by no route."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import Cluster, events, eventually
from harness.clocks import SLOW_CLOCKS
from harness.faults import library, url

FILES = {
    "network.toml": "sources.s.schema = 's.dl'\nprograms.p = { rules = 'p.dl', inputs.e = 's.e' }\n"
    "views.e = { from = 's.e', public = true }",
    "s.dl": ".decl e(x: symbol)",
    "p.dl": ".decl e, o(x: symbol) .input e .output o o(x) :- e(x).",
}
QUERY = ".decl q(x: symbol) .output q q(x) :- e(x)."
OF_AN_OWNER = [
    ("GET", "/v1/queries/q/answer"),
    ("GET", "/v1/queries/q/answer?stale=ok"),
    ("GET", "/v1/queries"),
    ("GET", "/v1/views"),
    ("GET", "/v1/gateways"),
    ("GET", "/v1/subscriptions"),
    ("GET", "/v1/subscriptions/sub"),
    ("POST", "/v1/ask", {"rules": QUERY}),
    ("PUT", "/v1/queries/new", QUERY),
    ("PUT", "/v1/subscriptions/new", {"queries": ["q"]}),
    ("DELETE", "/v1/subscriptions/sub"),
    ("DELETE", "/v1/queries/q"),
]
OF_A_READER = [("GET", f"/v1/sources/s/{end}") for end in ("transactions", "producers/p", "relations")]
OF_THE_OPERATOR = [
    *(("GET", f"/v1/{end}") for end in ("status", "cuts", "network", "backup", "hosts/127.0.0.1", "tenants/queries")),
    ("GET", "/v1/programs/p/rules"),
    ("GET", "/v1/programs/p/profile"),
    ("PUT", "/v1/shards", {"shards": 2}),
    ("POST", "/v1/revocations", {"subject": "tenant:other"}),
]
REQUESTS = {
    "tenant:t": OF_AN_OWNER,
    "operator": OF_AN_OWNER + OF_A_READER + OF_THE_OPERATOR,
    "source:s": [*OF_A_READER, ("POST", "/v1/sources/s/transactions", {"clear": ["e"]})],
    "monitor": [("GET", "/v1/status")],
}


@pytest.mark.bug(358)
@pytest.mark.parametrize("subject", REQUESTS)
def test_a_revoked_token_gets_nothing_at_a_frozen_gateway(subject, monkeypatch):
    cluster = Cluster(FILES, "--shards", 1, "--move-after", "1h", hosts=3)
    monkeypatch.setenv("LD_PRELOAD", library(cluster, SLOW_CLOCKS.replace("FOLDER", str(cluster.folder))))
    with cluster:
        owner = "operator" if subject == "operator" else "tenant:t"
        cluster.ok(owner, "PUT", "/v1/queries/q", QUERY)
        cluster.ok(owner, "PUT", "/v1/subscriptions/sub", {"queries": ["q"]})
        eventually(lambda: cluster.once(owner, "GET", "/v1/queries/q/answer", url=url(3))[0] == 200)
        stream = events(cluster.open(owner, "GET", "/v1/watch?queries=q", url=url(3)))
        assert next(stream)[0] == "snapshot"
        [gateway], sign = cluster.nodes("gateway", 3), cluster.token
        void = sign(subject)
        cluster.token = lambda who: void if who == "void" else sign(who, iat=int(time.time()))

        def ok(*request):
            return eventually(lambda: (answer := cluster.once(*request, url=url(1)))[0] in (200, 204) and answer)[1]

        began = time.monotonic()
        for pid in cluster.ups[3].pid, gateway["pid"]:
            os.kill(pid, signal.SIGSTOP)
        assert cluster.cli("revoke", subject, "--url", url(1)).returncode == 0
        ok("source:s", "POST", "/v1/sources/s/transactions", {"producer": "p", "seq": 1, "insert": {"e": [["later"]]}})
        for clock in "wall", "steady":
            (cluster.folder / f"{clock}-{gateway['pid']}").write_bytes(bytes(int(time.monotonic() - began)))
        os.kill(gateway["pid"], signal.SIGCONT)

        requests = REQUESTS[subject] + [("GET", "/metrics")] * (subject in ("operator", "monitor"))
        with ThreadPoolExecutor(len(requests)) as pool:
            answers = pool.map(lambda request: cluster.once("void", *request, url=url(3), timeout=40), requests)
        for request, (status, answer) in zip(requests, answers, strict=True):
            if request[1] == "/metrics":
                assert "cutwater_cut_log_up 0" in str(answer) and "cutwater_connections" not in str(answer), answer
            else:
                assert status == 503, f"the revoked token is served: {request} gets {status} {answer}"
        if subject == owner:
            assert "later" not in str(list(stream)), "the revoked token's stream goes on"
        assert ok(owner, "GET", "/v1/queries/q/answer?at_least=s:1")["rows"] == [["later"]]
        assert [it["name"] for it in ok(owner, "GET", "/v1/queries")] == ["q"]
        assert [it["name"] for it in ok(owner, "GET", "/v1/subscriptions")] == ["sub"]

        os.kill(cluster.ups[3].pid, signal.SIGCONT)
        eventually(lambda: cluster.once("void", *requests[0], url=url(3))[0] == 401)
