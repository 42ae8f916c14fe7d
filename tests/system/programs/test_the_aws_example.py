"""examples/aws answers rightly for accounts that differ from its own in ordinary ways."""

import json
import re

import pytest
from harness import ROOT, Cluster

pytestmark = pytest.mark.bug(1037)
EXAMPLE = ROOT / "examples/aws"
FILES = {it.name: it.read_text() for it in EXAMPLE.iterdir() if it.suffix in (".dl", ".toml")}


def pages(*changes):
    texts = {it.stem: it.read_text() for it in EXAMPLE.glob("accounts/1111/*.json")}
    for old, new in changes:
        texts = {name: re.sub(old, new, text) for name, text in texts.items()}
    return {name: json.loads(text) for name, text in texts.items()}


def answer(rules, *accounts):
    with Cluster(FILES, "--replicas", 1) as cluster:
        responses = [["acme", str(n), page] for n, account in enumerate(accounts) for page in account.values()]
        cluster.write("aws", insert={"response": responses})
        cluster.register("acme", "q", rules)
        status, body = cluster.call("tenant:acme", "GET", "/v1/queries/q/answer", patience=60)
        assert status == 200, body
        return sorted(body["rows"])


@pytest.mark.parametrize("kind", ["efa", "trunk"])
def test_an_instance_is_exposed_by_any_kind_of_interface(kind):
    account = pages(('"eni-web",', f'"eni-web", "InterfaceType": "{kind}",'))
    assert answer(FILES["exposed.dl"], account) == [["web", 443]]


def test_a_group_of_another_account_with_the_same_addresses_allows_nothing():
    first = pages()
    first["security-groups"]["SecurityGroups"][0]["IpPermissionsEgress"] = []
    other = pages((r'"(i|eni|sg|subnet|vpc|rtb|igw|acl)-', r'"\1-other-'), (r"203\.0\.113", "192.0.2"))
    rules = '.decl q(e: symbol) .output q q(e) :- connects(_, "10.0.1.10", _, "tcp", 5432, e).'
    assert answer(rules, first, other) == [["eni-other-db"], ["internet"]]


def test_an_account_of_600_instances_fits_the_default_memory():
    account = pages((r"10\.0\.1\.0/24", "10.0.0.0/20"))
    for n in range(600):
        host = f"{2 + n // 200}.{4 + n % 200}"
        account["instances"]["Reservations"].append(
            {"Instances": [{"InstanceId": f"i-{n}", "State": {"Name": "running"}}]}
        )
        address = {"PrivateIpAddress": f"10.0.{host}", "Association": {"PublicIp": f"198.18.{host}"}}
        interface = {"NetworkInterfaceId": f"eni-{n}", "SubnetId": "subnet-1", "Attachment": {"InstanceId": f"i-{n}"}}
        interface |= {"Groups": [{"GroupId": "sg-db"}], "PrivateIpAddresses": [address]}
        account["network-interfaces"]["NetworkInterfaces"].append(interface)
    assert answer(FILES["exposed.dl"], account) == [["web", 443]]
