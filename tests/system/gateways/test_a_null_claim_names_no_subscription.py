"""A provider's claim `"subscription": null` is the same as none. Any other value but an object confines the token."""

import base64
import json
import subprocess
import time

import httpx
import pytest
from harness import Cluster, eventually, network

ISSUER = "https://127.0.0.1/provider"


def b64(data):
    return base64.urlsafe_b64encode(data).rstrip(b"=").decode()


@pytest.mark.bug(500)
def test_a_null_claim_names_no_subscription(tmp_path):
    def openssl(words, data=b""):
        return subprocess.check_output(["openssl", *words.split()], cwd=tmp_path, input=data)

    def status(subscription):
        claims = {"iss": ISSUER, "aud": "cw", "cw": "tenant:t", "exp": time.time() + 600, "subscription": subscription}
        signed = ".".join(b64(json.dumps(part).encode()) for part in ({"alg": "RS256", "kid": "k"}, claims))
        headers = {"Authorization": f"Bearer {signed}.{b64(openssl('dgst -sha256 -sign key', signed.encode()))}"}
        code = httpx.get(f"{cluster.urls()[0]}/v1/views", headers=headers, trust_env=False, timeout=60).status_code
        return code != 503 and code

    openssl("genrsa -out key 2048")
    modulus = bytes.fromhex(openssl("rsa -in key -noout -modulus").decode().strip().split("=")[1])
    (tmp_path / "jwks").write_text(json.dumps({"keys": [{"kty": "RSA", "kid": "k", "n": b64(modulus), "e": "AQAB"}]}))
    flags = "--oidc-issuer", ISSUER, "--oidc-audience", "cw", "--oidc-subject-claim", "cw"
    with Cluster(network("item(id: number)"), *flags, "--oidc-jwks", tmp_path / "jwks") as cluster:
        for value in None, "a", "", False, ["a"]:
            assert eventually(lambda value=value: status(value)) == (200 if value is None else 403), value
