"""A tenant's source may forget a client's made-up name. No write is then repeated, or wrongly called refused."""

import json

import pytest
from harness import eventually
from harness.drivers import Failed
from harness.faulty_proxy import mute, refuse
from harness.producers import CrowdedCluster
from harness.steps import run

pytestmark = pytest.mark.bug(1001)

FILES = {
    "network.toml": "sources.s = { schema = 's.dl', tenant_column = 't' }\nquotas.default.facts = 1000",
    "s.dl": ".decl e(t: symbol, x: number)",
}
WRITES = "/transactions"
FORGOTTEN = refuse(410, "producer_forgotten")


@pytest.fixture
def cluster():
    with CrowdedCluster(FILES) as cluster:
        yield cluster


def row(x):
    return {"insert": {"e": [["t", x]]}}


def logged(cluster):
    with cluster.open("operator", "GET", "/v1/sources/s/transactions?after=0&limit=100000") as lines:
        return [x for line in lines for _, x in json.loads(line).get("insert", {}).get("e", [])]


@pytest.mark.parametrize("earlier", [[], [0]], ids=["first", "later"])
def test_a_write_whose_producer_is_forgotten_before_its_retry_is_in_doubt(cluster, proxy, start, earlier):
    writer, lost = start(timeout=80), []
    for x in earlier:
        writer.write(**row(x))
    proxy.next[WRITES] = [lambda first: (mute(first), lost.append(first))]
    proxy.otherwise[WRITES] = refuse(503, "unavailable")
    writer.tell("write", transactions=[row(1)])
    eventually(lambda: lost)
    cluster.push_out()
    del proxy.otherwise[WRITES]
    with pytest.raises(Failed, match="^InDoubt"):
        writer.reply()
    assert logged(cluster) == [*earlier, 1]


def test_a_producer_that_is_forgotten_between_its_writes_goes_on(cluster, proxy, start):
    single, streaming, unused = start(), start(), start()
    single.write(**row(0))
    streaming.do("send", transactions=[row(1)])
    with pytest.raises(Failed, match="^bad_body"):
        single.write(insert={"e": [["t", "no number"]]})
    assert unused.do("checkpoint", name="none") is None
    names = {json.loads(write.body)["producer"] for write in proxy.seen(WRITES)}
    cluster.push_out()
    assert {cluster.call("tenant:t", "GET", f"/v1/sources/s/producers/{name}")[0] for name in names} == {410}
    for x, writer in enumerate([single, unused, single, unused], 2):
        writer.write(**row(x))
    streaming.do("send", transactions=[row(x) for x in range(6, 200)])
    assert logged(cluster) == list(range(200))


def test_a_new_name_hides_no_restore(cluster, proxy, start):
    writer = start()
    run(cluster, "backup", backup := cluster.folder / "backup")
    writer.do("send", transactions=[row(1)])
    cluster.restore(backup)
    proxy.next[WRITES] = [FORGOTTEN]
    with pytest.raises(Failed, match="^seq_conflict"):
        writer.do("send", transactions=[row(2)])
    assert logged(cluster) == []


def test_a_writer_whose_clock_is_far_behind_is_refused(proxy, start):
    proxy.otherwise[WRITES] = FORGOTTEN
    with pytest.raises(Failed, match="^producer_forgotten"):
        start().write(**row(1))
