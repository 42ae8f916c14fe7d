"""However many producers a tenant makes, a retry is never applied again, and a checkpoint never reads as none.

A write is logged. The tenant then writes under more other names than the source once kept, or than it has room for,
and repeats the first.
"""

import uuid

import pytest
from harness.producers import ROOM, CrowdedCluster, temporary_name
from harness.steps import apply

pytestmark = pytest.mark.bug(1001)

FILES = {
    "network.toml": "sources.s = { schema = 's.dl', tenant_column = 't' }\nquotas.default.facts = 1000",
    "s.dl": ".decl waiver(t: symbol, vm: symbol) .decl other(t: symbol)",
}
WRITE = "tenant:t", "POST", "/v1/sources/s/transactions"


@pytest.fixture
def cluster():
    with CrowdedCluster(FILES) as cluster:
        yield cluster


def first_write(name):
    return {"producer": name, "seq": 1, "checkpoint": "kept", "insert": {"waiver": [["t", "vm-1"]]}}


def test_a_lasting_producer_is_kept_and_a_further_one_is_refused(cluster):
    position = cluster.ok(*WRITE, first_write("job"))["position"]
    cluster.fill([uuid.uuid4().hex for _ in range(ROOM)])
    cluster.crash()
    cluster.start()
    assert cluster.ok(*WRITE, first_write("job"))["position"] == position
    assert cluster.ok("tenant:t", "GET", "/v1/sources/s/producers/job")["checkpoint"] == "kept"
    assert [cluster.write_as(name) for name in ("further", temporary_name())] == ["too_many_facts", None]
    assert cluster.cli("write", "s", "--tenant", "t", "-i", "other(t)").returncode == 0
    apply(cluster, FILES | {"network.toml": FILES["network.toml"].replace("1000", "200000")})
    assert cluster.write_as("further") is None


def test_a_forgotten_producer_is_refused_also_for_a_relation_that_is_removed(cluster):
    name = temporary_name()
    cluster.ok(*WRITE, first_write(name))
    cluster.ok(*WRITE, {"delete": {"waiver": [["t", "vm-1"]]}})
    cluster.push_out()
    assert cluster.call(*WRITE, first_write(name))[1].get("code") == "producer_forgotten"
    assert cluster.call("tenant:t", "GET", f"/v1/sources/s/producers/{name}")[0] == 410
    assert cluster.call("tenant:t", "GET", f"/v1/sources/s/producers/{temporary_name()}")[0] == 404
    assert cluster.ok("tenant:t", "GET", "/v1/sources/s/relations/waiver")["rows"] == []
    apply(cluster, FILES | {"s.dl": ".decl other(t: symbol)"})
    assert cluster.call(*WRITE, first_write(name))[1].get("code") == "producer_forgotten"
