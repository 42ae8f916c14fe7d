"""Once a provider's clock has long been right again, a revocation locks a subject out for the documented margin only.

The provider's clock is 10 minutes ahead, and one of its tokens is served. In the control it is right. The clock is
corrected, and half an hour passes, in which its tokens are served. The cluster is restarted with `--oidc-jwks FILE`.
(A gateway that restarts while the provider is down is alike.) A subject is revoked, and two minutes later the
provider issues it a new token.
"""

import json
import os
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from threading import Thread

import pytest
from harness import Cluster
from harness.clocks import FAST_CLOCK
from harness.faults import library
from harness.identity import SigningKey

ISSUER = "https://127.0.0.1/provider"
FLAGS = "--oidc-issuer", ISSUER, "--oidc-audience", "cw", "--oidc-subject-claim", "cw", "--oidc-jwks"
FILES = {
    "s.dl": ".decl e(t: symbol, x: symbol)",
    "network.toml": 'sources.s.schema = "s.dl"\nviews.e = { from = "s.e", tenant_column = "t" }',
}


@pytest.mark.bug(1164)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_corrected_clock_lengthens_no_later_revocation(trigger, tmp_path, monkeypatch):
    key, passed, lead = SigningKey(tmp_path / "key"), tmp_path / "passed", 600 * trigger

    def providers_time():
        return int(time.time()) + passed.stat().st_size + lead

    def use_a_new_token():
        token = key.sign(
            {"iss": ISSUER, "aud": "cw", "cw": "tenant:acme", "iat": providers_time(), "exp": providers_time() + 300}
        )
        return cluster.call(None, "GET", "/v1/queries", token=token, patience=20)

    class Keys(BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_response_only(200)
            self.send_header("Date", self.date_time_string(providers_time()))
            self.end_headers()
            self.wfile.write(json.dumps({"keys": [key.public]}).encode())

    passed.touch()
    provider = ThreadingHTTPServer(("127.0.0.1", 0), Keys)
    Thread(target=provider.serve_forever, daemon=True).start()
    cluster = Cluster(
        FILES | {"keys.json": json.dumps({"keys": [key.public]})},
        *FLAGS,
        f"http://127.0.0.1:{provider.server_port}/keys",
    )
    monkeypatch.setenv("LD_PRELOAD", library(cluster, FAST_CLOCK))
    monkeypatch.setenv("AHEAD", str(passed))
    with cluster:
        assert use_a_new_token()[0] == 200
        cluster.stop()
        lead = 0
        os.truncate(passed, 1800)
        cluster.start()
        assert use_a_new_token()[0] == 200

        cluster.stop()
        cluster.flags[-1] = str(cluster.folder / "keys.json")
        cluster.start()
        done = cluster.cli("revoke", "tenant:acme")
        assert done.returncode == 0, done.stderr
        os.truncate(passed, 1800 + 120)
        time.sleep(5)
        status, answer = use_a_new_token()
        assert status == 200, f"two minutes after `revoke`, a new token gets {status}: {answer}"
