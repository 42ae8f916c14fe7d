"""Whatever a tenant calls its producer, it neither reads nor changes another tenant's, or the source's own.

The victim writes with a checkpoint. Tenant a then reads and writes under a name that has the same XXH3-128 in the log,
or is the very same there. That may also be after an upgrade, through which the victim's producer goes on.
"""

import os
from urllib.parse import quote

import pytest
from harness import BINARY, Cluster
from harness.steps import run

pytestmark = pytest.mark.bug(1008)

EARLIER = os.environ.get("EARLIER_BINARY", "")
NAME = (
    "hE@rN@}7gZyiw4O$jwxr[|xmAS';oNWs.vvR!.TZ)>lVlpAd%NZ=HuF|"
    "[!!!PLvynhmM~2=4`V(7!Dh6j~~~XJ$nz6Y%!~.eq|~~{SP-'&h!!k{hI~~>D"
)
FILES = {
    "db.dl": ".decl vm(t: symbol, id: symbol)",
    "network.toml": 'sources.db = { schema = "db.dl", tenant_column = "t" }',
}
WRITES = "/v1/sources/db/transactions"
VICTIMS = [("tenant:b", "inventory"), ("source:db", "tenant%3Ab/inventory"), ("source:db", f"tenant%3Aa/{NAME}")]


def write(cluster, subject, name, seq):
    body = {"producer": name, "seq": seq, "checkpoint": "secret", "insert": {"vm": [["b", str(seq)]]}}
    return cluster.ok(subject, "POST", WRITES, body | {"consecutive": True})["position"]


def read(cluster, subject, name):
    return cluster.call(subject, "GET", f"/v1/sources/db/producers/{quote(name, safe='')}")[1].get("checkpoint")


def check_is_out_of_reach(cluster, victim):
    assert read(cluster, "tenant:a", NAME) is None
    cluster.ok("tenant:a", "POST", WRITES, {"producer": NAME, "seq": 2**64 - 1, "checkpoint": "from a"})
    assert read(cluster, *victim) == "secret"
    assert [write(cluster, *victim, seq) for seq in (1, 2, 2)] == [1, 3, 3]


@pytest.mark.parametrize("victim", VICTIMS, ids=["tenant", "source", "same-name"])
def test_a_tenant_reaches_no_producer_of_another(victim):
    with Cluster(FILES) as cluster:
        write(cluster, *victim, 1)
        check_is_out_of_reach(cluster, victim)


@pytest.mark.skipif(not EARLIER, reason="EARLIER_BINARY is not set")
@pytest.mark.parametrize("way", ["log", "backup"])
@pytest.mark.parametrize("victim", VICTIMS[:2], ids=["tenant", "source"])
def test_a_producer_of_the_last_release_goes_on_and_is_out_of_reach(victim, way):
    with Cluster(FILES, binary=EARLIER) as cluster:
        cluster.await_cut("db", write(cluster, *victim, 1))
        run(cluster, "backup", backup := cluster.folder / "backup")
        cluster.stop()
        cluster.binary = BINARY
        cluster.start() if way == "log" else cluster.restore(backup)
        check_is_out_of_reach(cluster, victim)
