"""Staff and customers have providers of their own, each with its own keys and claims."""

import json
import subprocess
import time

import pytest
from harness import BINARY, Cluster, eventually
from harness.identity import SigningKey
from harness.sinks import FILES

STAFF, CUSTOMERS = "https://staff.invalid", "https://customers.invalid"
FLAGS = "--oidc-issuer", STAFF, "--oidc-audience", "cutwater", "--oidc-subject-claim", "role"
PROVIDER = """
[[provider]]
issuer = "{issuer}"
audience = "app"
audience_claim = "client_id"
subject_claim = "/org/id"
subject_prefix = "tenant:"
jwks = "{jwks}"
"""


def test_each_token_goes_by_its_own_issuers_keys_and_claims(tmp_path):
    def staff(key=None, algorithm="RS256", **more):
        claims = {"iss": STAFF, "aud": "cutwater", "role": "operator", "exp": time.time() + 600}
        return (key or keys["staff"]).sign(claims | more, algorithm)

    def customer(key=None, **more):
        claims = {"iss": CUSTOMERS, "client_id": "app", "org": {"id": 42}, "role": "operator", "exp": time.time() + 600}
        return (key or keys["customers"]).sign(claims | {"iat": began} | more)

    def get(token, path="/v1/queries"):
        return cluster.call(None, "GET", path, token=token)

    keys, began = {name: SigningKey(tmp_path / name) for name in ("staff", "customers")}, int(time.time())
    for name, key in keys.items():
        (tmp_path / f"{name}.json").write_text(json.dumps({"keys": [key.public]}))
    (file := tmp_path / "providers.toml").write_text(
        PROVIDER.format(issuer=CUSTOMERS, jwks=tmp_path / "customers.json")
    )
    with Cluster(FILES, *FLAGS, "--oidc-jwks", tmp_path / "staff.json", "--oidc-providers", file) as cluster:
        cluster.register("42", "theirs", ".decl a(x: number) .output a a(1).")
        assert [query["name"] for query in get(customer())[1]] == ["theirs"]
        assert [get(token, "/v1/status")[0] for token in (staff(), customer())] == [200, 403]

        # A fetch that gives no key has failed. Each of the wrong signatures below leads to one.
        (tmp_path / "customers.json").write_text('{"keys": []}')
        for token, cause in [
            (staff(keys["customers"]), "signature"),
            (customer(keys["staff"]), "signature"),
            (customer(client_id="other", aud="app"), "`client_id`"),
            (customer(org={"id": [1, 2]}), "`/org/id`"),
            (staff(role=["operator"]), "`role`"),
            (staff(iss="https://other.invalid"), "`iss`"),
            (staff(nbf=None), "`nbf`"),
            (staff(exp="soon"), "`exp`"),
            (staff(algorithm="ES512"), "ES512"),
        ]:
            status, problem = get(token)
            assert status == 401 and cause in problem["detail"], (cause, problem)
        eventually(lambda: "no public key" in cluster.log())
        assert all(
            cluster.call(None, "GET", "/v1/queries", token=customer(n=1), url=url)[0] == 200 for url in cluster.urls()
        )

        cluster.ok("operator", "POST", "/v1/revocations", {"subject": "tenant:42"})
        assert get(customer(iat=began - 60))[0] == 401


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        (PROVIDER.format(issuer=STAFF, jwks=STAFF), "given twice"),
        (PROVIDER.replace("_prefix", "_pre"), "`subject_pre`"),
    ],
    ids=["twice", "misspelt"],
)
def test_a_wrong_file_of_providers_starts_nothing(tmp_path, text, cause):
    for name, content in (FILES | {"providers.toml": text}).items():
        (tmp_path / name).write_text(content)
    command = [BINARY, "up", "network.toml", "--data", "data", *FLAGS, "--oidc-providers", "providers.toml"]
    done = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, timeout=60)
    assert done.returncode == 1 and cause in done.stderr, done.stderr
