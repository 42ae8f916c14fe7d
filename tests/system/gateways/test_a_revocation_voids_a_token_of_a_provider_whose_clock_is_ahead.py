"""`revoke` voids every token issued so far, also if its issuer's clock is some seconds ahead of the gateway's."""

import base64
import json
import subprocess
import time

import httpx
import pytest
from harness import Cluster, network, wait_for

ISSUER = "https://127.0.0.1/provider"


def b64(data):
    return base64.urlsafe_b64encode(data).rstrip(b"=").decode()


@pytest.mark.bug(349)
@pytest.mark.parametrize(
    ("ahead", "is_used"),
    [
        (55, True),
        (0, True),
        pytest.param(55, False, marks=pytest.mark.known_issue(349, match="still served")),
        (0, False),
    ],
    ids=["trigger", "control", "unused", "unused control"],
)
def test_a_revocation_voids_a_token_of_a_provider_whose_clock_is_ahead(ahead, is_used, tmp_path):
    def openssl(words, data=b""):
        return subprocess.run(
            ["openssl", *words.split()], cwd=tmp_path, input=data, check=True, capture_output=True
        ).stdout

    openssl("genrsa -out key 2048")
    modulus = bytes.fromhex(openssl("rsa -in key -noout -modulus").decode().strip().split("=")[1])
    (tmp_path / "jwks").write_text(json.dumps({"keys": [{"kty": "RSA", "kid": "k", "n": b64(modulus), "e": "AQAB"}]}))
    flags = [
        "--oidc-issuer",
        ISSUER,
        "--oidc-audience",
        "cw",
        "--oidc-subject-claim",
        "cw",
        "--oidc-jwks",
        tmp_path / "jwks",
    ]
    with Cluster(network("item(id: number)"), *flags) as cluster:
        now = int(time.time()) + ahead
        claims = {"iss": ISSUER, "aud": "cw", "cw": "tenant:acme", "iat": now, "nbf": now, "exp": now + 86400}
        signed = ".".join(b64(json.dumps(part).encode()) for part in ({"alg": "RS256", "kid": "k"}, claims))
        headers = {"Authorization": f"Bearer {signed}.{b64(openssl('dgst -sha256 -sign key', signed.encode()))}"}

        def statuses():
            return {
                httpx.get(f"{url}/v1/queries", headers=headers, trust_env=False).status_code for url in cluster.urls()
            }

        assert not is_used or statuses() == {200}
        assert cluster.cli("revoke", "tenant:acme").returncode == 0
        assert wait_for(lambda: statuses() == {401}, 15), "a token that was issued before `revoke` is still served"
