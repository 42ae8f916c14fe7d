"""A provider may write its RSA key with a leading zero or padding, and mean something else by `subscription`."""

import json
import time

import httpx
import pytest
from harness import Cluster, eventually
from harness.identity import SigningKey, encoded
from harness.sinks import FILES

FLAGS = "--oidc-issuer", "https://id.invalid", "--oidc-audience", "cutwater", "--oidc-subject-claim", "cutwater"


@pytest.mark.bug(566)
@pytest.mark.parametrize("case", ["zero", "padding", "object", "renamed"])
def test_a_providers_key_is_read_as_providers_write_it(case, tmp_path):
    modulus = (key := SigningKey(tmp_path / "key")).modulus
    n = {"zero": encoded(b"\0" + modulus), "padding": encoded(modulus) + "=="}.get(case, encoded(modulus))
    keys = [{"kty": "RSA", "kid": kid, "e": "AQAB", "n": n} for kid, n in [("a", n), ("other", encoded(modulus))]]
    (jwks := tmp_path / "jwks.json").write_text(json.dumps({"keys": keys}))
    claims = {"iss": FLAGS[1], "aud": "cutwater", "cutwater": "tenant:acme", "exp": int(time.time()) + 600}
    claims["subscription"] = {"object": {"plan": "pro"}, "renamed": "pro"}.get(case)
    flags = ("--oidc-subscription-claim", "reads") if case == "renamed" else ()
    token = key.sign(claims)
    with Cluster(FILES, *FLAGS, *flags, "--oidc-jwks", jwks) as cluster:
        headers = {"Authorization": f"Bearer {token}"}

        def answer():
            response = httpx.get(cluster.urls()[0] + "/v1/views", headers=headers, trust_env=False, timeout=20)
            return response.status_code != 503 and response

        response = eventually(answer)
        assert response.status_code == 200, "a valid token is refused: " + response.text
