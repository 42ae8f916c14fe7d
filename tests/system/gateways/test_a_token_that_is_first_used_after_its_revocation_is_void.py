"""Once `revoke` has succeeded, a token that was issued before is void, though it has not been used yet.

The provider's clock is 10 minutes ahead, and it issues a token. It goes down, one gateway restarts,
and `revoke` goes through that one. With the trigger no token of the provider has come to a gateway since its clock
has been ahead, or since the upgrade. In the control this one has.
"""

import json
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from threading import Thread

import pytest
from harness import Cluster, eventually
from harness.identity import SigningKey

ISSUER, AHEAD = "https://127.0.0.1/provider", 600
FLAGS = "--oidc-issuer", ISSUER, "--oidc-audience", "cw", "--oidc-subject-claim", "cw", "--oidc-jwks"
FILES = {
    "s.dl": ".decl e(t: symbol, x: symbol)",
    "network.toml": 'sources.s.schema = "s.dl"\nviews.e = { from = "s.e", tenant_column = "t" }',
}


@pytest.mark.bug(1167)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_token_that_is_first_used_after_its_revocation_is_void(trigger, tmp_path):
    key = SigningKey(tmp_path / "key")

    class Keys(BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_response_only(200)
            self.send_header("Date", self.date_time_string(time.time() + AHEAD))
            self.end_headers()
            self.wfile.write(json.dumps({"keys": [key.public]}).encode())

    provider = ThreadingHTTPServer(("127.0.0.1", 0), Keys)
    Thread(target=provider.serve_forever, daemon=True).start()
    with Cluster(FILES, *FLAGS, f"http://127.0.0.1:{provider.server_port}/keys") as cluster:
        now = int(time.time()) + AHEAD
        token = key.sign({"iss": ISSUER, "aud": "cw", "cw": "tenant:acme", "iat": now, "exp": now + 86400})
        restarted, other = cluster.nodes("gateway")
        cluster.register("acme", "q", ".decl q(x: symbol) .output q q(x) :- e(_, x).")
        # Both have read the provider's keys and clock by now.
        time.sleep(3)
        for gateway in [] if trigger else [restarted, other]:
            cluster.ok(None, "GET", "/v1/queries/q/answer", url=gateway["url"], token=token)

        provider.shutdown()
        provider.server_close()
        cluster.signal(restarted["name"])
        eventually(lambda: cluster.node(restarted["name"])["pid"] not in (None, restarted["pid"]))
        cluster.ok("operator", "GET", "/v1/queries", url=restarted["url"])
        revoked = cluster.cli("revoke", "tenant:acme", "--url", restarted["url"]).returncode == 0

        cluster.write("s", insert={"e": [["acme", "later"]]})
        read, answer = cluster.call(None, "GET", "/v1/queries/q/answer", url=other["url"], token=token, patience=10)
        deleted, _ = cluster.call(None, "DELETE", "/v1/queries/q", url=other["url"], token=token, patience=10)
        assert not revoked or (read != 200 and deleted != 204), (
            f"`revoke` has succeeded, but the token reads {answer.get('rows')}, and its DELETE gets {deleted}"
        )
