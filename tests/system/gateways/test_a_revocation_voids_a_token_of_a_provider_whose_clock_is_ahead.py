"""`revoke` voids every token issued so far, also if its issuer's clock is some seconds ahead of the gateway's."""

import base64
import json
import subprocess
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from threading import Thread

import httpx
import pytest
from harness import Cluster, network, wait_for

ISSUER = "https://127.0.0.1/provider"
FLAGS = "--oidc-issuer", ISSUER, "--oidc-audience", "cw", "--oidc-subject-claim", "cw", "--oidc-jwks"


def b64(data):
    return base64.urlsafe_b64encode(data).rstrip(b"=").decode()


class Provider:
    """Its clock is `ahead` by so many seconds. It has its keys in a file, and serves them too."""

    def __init__(self, folder, ahead):
        self.folder, self.ahead, self.file, self.agents = folder, ahead, folder / "jwks", set()
        self.openssl("genrsa -out key 2048")
        modulus = bytes.fromhex(self.openssl("rsa -in key -noout -modulus").decode().strip().split("=")[1])
        self.file.write_text(json.dumps({"keys": [{"kty": "RSA", "kid": "k", "n": b64(modulus), "e": "AQAB"}]}))
        provider = self

        class Keys(BaseHTTPRequestHandler):
            def do_GET(self):
                provider.agents.add(self.headers["User-Agent"])
                self.send_response_only(200)
                self.send_header("Date", self.date_time_string(time.time() + ahead))
                self.end_headers()
                self.wfile.write(provider.file.read_bytes())

        server = ThreadingHTTPServer(("127.0.0.1", 0), Keys)
        Thread(target=server.serve_forever, daemon=True).start()
        self.url = f"http://127.0.0.1:{server.server_port}/keys"

    def openssl(self, words, data=b""):
        command = ["openssl", *words.split()]
        return subprocess.run(command, cwd=self.folder, input=data, check=True, capture_output=True).stdout

    def token(self):
        now = int(time.time()) + self.ahead
        claims = {"iss": ISSUER, "aud": "cw", "cw": "tenant:acme", "iat": now, "exp": now + 86400}
        claims |= {"nbf": now} if self.ahead < 60 else {}
        signed = ".".join(b64(json.dumps(part).encode()) for part in ({"alg": "RS256", "kid": "k"}, claims))
        return f"{signed}.{b64(self.openssl('dgst -sha256 -sign key', signed.encode()))}"


def refusals(cluster, token):
    """The codes that the gateways give it, with `None` if one serves it."""
    headers = {"Authorization": f"Bearer {token}"}
    answers = [httpx.get(f"{url}/v1/queries", headers=headers, trust_env=False, timeout=40) for url in cluster.urls()]
    return {None if answer.status_code == 200 else answer.json()["code"] for answer in answers}


@pytest.mark.bug(349)
@pytest.mark.parametrize("is_used", [True, False], ids=["used", "unused"])
@pytest.mark.parametrize(("keys", "ahead"), [("file", 0), ("file", 55), ("url", 0), ("url", 600)])
def test_a_revocation_voids_a_token_of_a_provider_whose_clock_is_ahead(keys, ahead, is_used, tmp_path):
    provider = Provider(tmp_path, ahead)
    with Cluster(network("item(id: number)"), *FLAGS, getattr(provider, keys)) as cluster:
        token = provider.token()
        assert not is_used or wait_for(lambda: refusals(cluster, token) == {None})
        assert cluster.cli("revoke", "tenant:acme").returncode == 0
        later = provider.token()
        assert wait_for(lambda: refusals(cluster, token) == {"token_expired"}, 15), "an earlier token is not revoked"
        if keys == "url":
            assert wait_for(lambda: refusals(cluster, later) == {None}), "a later token is not served"
            assert all(agent.startswith("cutwater/") for agent in provider.agents), provider.agents
