"""With a token, `--tenant acme` acts as acme or is refused, whichever way the two are given."""

import base64
import hmac
import itertools
import json
import subprocess
import time

import pytest
from harness import BINARY, Cluster

FILES = {
    "network.toml": '[sources.db]\nschema = "db.dl"\n[views.open]\nfrom = ["db.open"]\ntenant_column = "tenant"\n',
    "db.dl": ".decl open(tenant: symbol, vm: symbol)",
}
RULES = ".decl a(vm: symbol) .output a a(vm) :- open(_, vm)."
COMMANDS = [
    ["answer", "q"],
    ["watch", "q", "--count", "1", "--ack"],
    ["why", "q", "vm"],
    ["query", "list"],
    ["query", "add", "new", "--rules", RULES],
    ["query", "remove", "q"],
]


def with_claims(cluster, **claims):
    def encoded(data):
        return base64.urlsafe_b64encode(data).rstrip(b"=")

    payload = json.dumps(claims | {"exp": int(time.time() + 3600)}).encode()
    signed = encoded(b'{"alg":"HS256"}') + b"." + encoded(payload)
    return (signed + b"." + encoded(hmac.digest(cluster.secret, signed, "sha256"))).decode()


@pytest.mark.bug(222)
def test_no_command_acts_as_another_than_the_tenant_that_it_was_given():
    def run(words, token, tenant, in_environment=()):
        given = {"token": token, "tenant": tenant}
        flags = [f"--{name}={value}" for name, value in given.items() if name not in in_environment]
        environment = cluster.access() | {f"CUTWATER_{name.upper()}": given[name] for name in in_environment}
        return subprocess.run([BINARY, *words, *flags], env=environment, capture_output=True, text=True)

    acme = "äc me+%"
    with Cluster(FILES) as cluster:
        owners = ["operator", f"tenant:{acme}", "tenant:globex"]
        for owner in owners:
            cluster.ok(owner, "PUT", "/v1/queries/q", RULES)
        position = cluster.write("db", insert={"open": [[acme, "vm"], ["globex", "vm"]]})
        cluster.ok("operator", "GET", f"/v1/queries/q/answer?at_least=db:{position}")
        ways = [(), ("token",), ("tenant",), ("token", "tenant")]
        for words, owner, way in itertools.product(COMMANDS, ["operator", "tenant:globex"], ways):
            done = run(words, cluster.token(owner), acme, way)
            if (words[0], owner) == ("why", "operator"):
                assert acme in done.stdout and "globex" not in done.stdout
            else:
                assert (done.returncode, done.stdout) == (1, ""), done
        assert all(cluster.ok(owner, "GET", "/v1/queries") == [{"name": "q", "text": RULES}] for owner in owners)
        # Only the gateway knows which claim counts.
        own = with_claims(cluster, sub=f"tenant:{acme}", role="operator")
        assert [run(words, own, acme).returncode for words in COMMANDS] == [0] * len(COMMANDS)
