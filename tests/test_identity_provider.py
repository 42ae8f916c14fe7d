"""Tokens from a real OpenID provider: npm's `oidc-provider`, which `npm ci` installs in tests/identity-provider."""

import base64
import hashlib
import hmac
import json
import shutil
import ssl
import subprocess
import threading
from contextlib import contextmanager, suppress
from functools import partial
from http.server import HTTPServer, SimpleHTTPRequestHandler

import httpx
import pytest
from cluster import BINARY, PORTS_PER_CLUSTER, ROOT, Cluster, issue_certificate, wait_for
from cutwater import Client

AUDIENCE = "https://cutwater.example.com"
REDIRECT = "http://127.0.0.1/signed-in"
RULES = ".decl answer(vm: symbol)\n.output answer\nanswer(vm) :- exposed(_, vm, _)."


class Provider:
    def __init__(self, folder, port):
        self.folder, self.port, self.issuer = folder, port, f"http://127.0.0.1:{port}"
        self.flags = ["--oidc-issuer", self.issuer, "--oidc-audience", AUDIENCE, "--oidc-subject-claim", "cutwater"]

    @contextmanager
    def running(self, *keys):
        """It publishes these keys, and signs with the first."""
        script = ROOT / "tests/identity-provider/provider.js"
        with subprocess.Popen(["node", script, str(self.port), self.folder, *keys]) as process:
            try:
                wait_for(lambda: process.poll() is not None or self.jwks())
                assert process.poll() is None
                yield self
            finally:
                process.kill()

    def jwks(self):
        with suppress(httpx.HTTPError):
            return httpx.get(f"{self.issuer}/jwks", trust_env=False).text

    def sign_in(self, user, audience=AUDIENCE):
        """The authorization code flow, through the provider's pages for the password and for consent."""
        wanted = {"client_id": "app", "response_type": "code", "scope": "openid api", "redirect_uri": REDIRECT}
        with httpx.Client(base_url=self.issuer, trust_env=False) as browser:
            location = browser.get("/auth", params=wanted | {"resource": audience}).headers["location"]
            for form in [{"prompt": "login", "login": user, "password": "any"}, {"prompt": "consent"}]:
                location = browser.get(browser.post(location, data=form).headers["location"]).headers["location"]
        code = httpx.URL(location).params["code"]
        return self._token("app", grant_type="authorization_code", code=code, redirect_uri=REDIRECT)

    def service_token(self):
        return self._token("ingest", grant_type="client_credentials", resource=AUDIENCE)

    def _token(self, client, **form):
        response = httpx.post(f"{self.issuer}/token", data=form, auth=(client, "secret"), trust_env=False)
        return response.raise_for_status().json()["access_token"]


@pytest.fixture
def provider(tmp_path, port):
    return Provider(tmp_path, port + PORTS_PER_CLUSTER - 2)


def outcome(cluster, token):
    """The status of a tenant's request, with the code and the detail of a refusal."""
    with suppress(httpx.TransportError):
        response = cluster.request("GET", "/v1/views", token)
        return "200" if response.is_success else "{status} {code}: {detail}".format(**response.json())


def encoded(data):
    return base64.urlsafe_b64encode(data).rstrip(b"=").decode()


def test_a_user_signs_in_and_sees_what_a_service_writes_for_her_tenant(provider, tmp_path, port):
    audit = tmp_path / "audit.jsonl"
    with provider.running("RS256-a"), Cluster.up(tmp_path, port, *provider.flags, "--audit-log", audit) as cluster:
        examples = ROOT / "examples/cloud"
        policy, infra = (json.loads((examples / f"{name}.json").read_text()) for name in ("policy", "infra"))
        with cluster.client("source:policy") as client:
            client.producer("policy").write(**policy)
        with Client(cluster.gateways, provider.service_token()) as client:
            client.producer("infra").write(**infra)
        with Client(cluster.gateways, provider.sign_in("ann")) as ann, cluster.client("tenant:acme") as acme:
            ann.add_query("mine", RULES)
            assert set(wait_for(lambda: ann.answer("mine").rows)) == set(acme.answer("mine").rows)
        line = json.loads(wait_for(audit.read_text).splitlines()[0])
        assert (line["action"], line["subject"], line["user"]) == ("register", "tenant:acme", "ann")
        earlier = provider.sign_in("ann")
        cluster.request("POST", "/v1/revocations", cluster.token("operator"), json={"subject": "tenant:acme"})
        assert outcome(cluster, earlier).startswith("401 token_expired: the token has been revoked")
        assert outcome(cluster, provider.sign_in("ann")) == "200"


def test_another_issuer_audience_or_algorithm_is_refused(provider, tmp_path, port):
    with provider.running("RS256-a"), Cluster.up(tmp_path, port, *provider.flags) as cluster:
        good = provider.sign_in("ann")
        assert outcome(cluster, good) == "200"
        assert outcome(cluster, provider.sign_in("ann", "https://other.example.com")).startswith(
            "401 bad_token: the token's `aud`"
        )
        assert outcome(cluster, provider.sign_in("nobody")).startswith("401 bad_token: the token's claim `cutwater`")
        # It has the very same key.
        with Provider(tmp_path, provider.port - 1).running("RS256-a") as other:
            assert outcome(cluster, other.sign_in("ann")).startswith("401 bad_token: the token's `iss`")

        def signed_part(algorithm):
            return encoded(json.dumps({"alg": algorithm, "kid": "RS256-a"}).encode()) + "." + good.split(".")[1]

        for algorithm in ["RS512", "PS256", "ES256"]:
            forged = f"{signed_part(algorithm)}.{good.split('.')[2]}"
            assert outcome(cluster, forged).startswith("401 bad_token: the token's `alg`")
        assert outcome(cluster, signed_part("none") + ".").startswith("401 bad_token")

        (public,) = json.loads(provider.jwks())["keys"]
        as_pem = "crypto.createPublicKey({key: JSON.parse(process.argv[1]), format: 'jwk'}).export(%s)"
        as_pem %= "{type: 'spki', format: 'pem'}"
        pem = subprocess.check_output(["node", "-e", f"process.stdout.write({as_pem})", json.dumps(public)])
        for secret in [pem, json.dumps(public).encode(), base64.urlsafe_b64decode(public["n"] + "==")]:
            signature = hmac.digest(secret, signed_part("HS256").encode(), hashlib.sha256)
            assert outcome(cluster, f"{signed_part('HS256')}.{encoded(signature)}").startswith("401 bad_token")


def test_keys_rotate_and_a_provider_that_is_down_stops_no_token_whose_key_is_known(provider, tmp_path, port):
    with provider.running("EdDSA-third"):
        third = provider.sign_in("ann")
    with Cluster.up(tmp_path, port, *provider.flags) as cluster:
        assert outcome(cluster, cluster.token("tenant:acme")) == "200"
        with provider.running("RS256-first"):
            first, unseen = provider.sign_in("ann"), provider.sign_in("ann")
            assert outcome(cluster, first) == "200"
            assert cluster.metric("identity_provider_up") == 1

        assert outcome(cluster, third).startswith("503 unavailable")
        assert cluster.metric("identity_provider_up") == 0
        assert [outcome(cluster, token) for token in (first, unseen)] == ["200", "200"]
        cluster.restart("gateway-0")
        wait_for(lambda: outcome(cluster, cluster.token("tenant:acme")) == "200")
        assert outcome(cluster, first) == "200"

        with provider.running("ES256-second", "RS256-first"):
            second = provider.sign_in("ann")
            assert [outcome(cluster, token) for token in (second, first)] == ["200", "200"]
        with provider.running("EdDSA-third", "ES256-second"):
            assert [outcome(cluster, token) for token in (third, second)] == ["200", "200"]
            assert outcome(cluster, first).startswith("401 bad_token: the token's key")


def test_the_keys_may_be_in_a_file_and_the_claim_a_bare_name(provider, tmp_path, port):
    with provider.running("ES256-a"):
        (tmp_path / "jwks.json").write_text(provider.jwks())
        token = provider.sign_in("operator")
    flags = [*provider.flags[:-1], "sub", "--oidc-subject-prefix", "tenant:", "--oidc-jwks", tmp_path / "jwks.json"]
    with Cluster.up(tmp_path, port, *flags) as cluster:
        assert outcome(cluster, token) == "200"
        assert cluster.request("GET", "/v1/status", token).status_code == 403


def test_keys_come_over_https_only_from_a_server_that_is_trusted(provider, tmp_path, port, monkeypatch):
    with provider.running("RS256-a"):
        (tmp_path / "jwks.json").write_text(provider.jwks())
        token = provider.sign_in("ann")
    (certificate, key), (trusted, _) = (issue_certificate(tmp_path, name) for name in ("served", "trusted"))
    monkeypatch.setenv("SSL_CERT_FILE", str(trusted))
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(certificate, key)
    with HTTPServer(("127.0.0.1", provider.port), partial(SimpleHTTPRequestHandler, directory=tmp_path)) as server:
        server.socket = context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        jwks = f"https://127.0.0.1:{provider.port}/jwks.json"
        with Cluster.up(tmp_path, port, *provider.flags, "--oidc-jwks", jwks) as cluster:
            assert outcome(cluster, token).startswith("503 unavailable")
            shutil.copy(certificate, trusted)
            assert outcome(cluster, token) == "200"
        server.shutdown()


def test_up_refuses_keys_that_would_come_in_clear(provider, tmp_path):
    command = [BINARY, "up", ROOT / "examples/cloud/network.toml", "--data", tmp_path / "data", *provider.flags[2:]]
    ended = subprocess.run([*command, "--oidc-issuer", "http://id.example.com"], capture_output=True, text=True)
    assert ended.returncode == 1 and "https://" in ended.stderr
