"""With a `tenant_column`, a tenant writes, clears and reads its own rows in a source, and nothing else."""

import uuid

import cutwater
import pytest
from harness import Cluster
from harness.archives import Archive
from harness.steps import apply

NETWORK = """sources.db = { schema = "db.dl", tenant_column = "t", keys.setting = ["t", "name"] }
sources.closed.schema = "db.dl"
views.waiver = { from = "db.waiver", tenant_column = "t" }
quotas.default.facts = 4
"""
FILES = {
    "db.dl": ".decl waiver(t: symbol, vm: symbol) .decl setting(t: symbol, name: symbol, value: symbol)",
    "network.toml": NETWORK,
}
DB = "/v1/sources/db"


def write(cluster, tenant, **transaction):
    """The code of its refusal, if any. It is sent under a new producer, so a retry writes nothing twice."""
    transaction = {"producer": uuid.uuid4().hex, "seq": 1} | transaction
    return cluster.call(f"tenant:{tenant}", "POST", f"{DB}/transactions", transaction)[1].get("code")


def waivers(tenant, *vms):
    return {"waiver": [[tenant, vm] for vm in vms]}


def own(tenant):
    return [{"relation": "waiver", "where": {"t": tenant}}]


def test_a_tenant_reaches_no_row_or_producer_of_another():
    with Cluster(FILES) as cluster:
        assert write(cluster, "a", insert=waivers("a", "1"), producer="b/p", seq=7, checkpoint="secret") is None
        assert write(cluster, "a/b", insert=waivers("a/b", "2"), producer="p") is None
        cluster.write("db", producer="p", seq=1)
        for more in (
            {"insert": waivers("a", "3")},
            {"delete": waivers("a", "1")},
            {"clear": own("a")},
            {"clear": ["waiver"]},
            {"continued": True},
            {"alone": True},
            {"follows": {"db": 1}},
            {"heartbeat": True},
        ):
            assert write(cluster, "a/b", **more) == "forbidden", more
        assert write(cluster, "a/b", clear=own("a/b") * 257) == "body_too_large"
        for target in (f"{DB}/relations/waiver?t=a", f"{DB}/transactions", "/v1/sources/closed/relations/waiver?t=a/b"):
            assert cluster.call("tenant:a/b", "GET", target)[0] == 403, target
        assert cluster.ok("tenant:a/b", "GET", f"{DB}/relations/waiver")["rows"] == [["a/b", "2"]]
        assert cluster.ok("tenant:a/b", "GET", f"{DB}/producers/p")["seq"] == 1
        assert cluster.call("tenant:a", "GET", f"{DB}/producers/p")[0] == 404
        assert cluster.cli("write", "db", "--tenant", "a", "-i", "waiver(a, vm)").returncode == 0
        cluster.register("a", "q", ".decl q(vm: symbol) .output q q(vm) :- waiver(_, vm).")
        assert sorted(cluster.ok("tenant:a", "GET", "/v1/queries/q/answer")["rows"]) == [["1"], ["vm"]]

        apply(cluster, FILES | {"network.toml": NETWORK.replace('tenant_column = "t", ', "")})
        for url in cluster.urls():
            assert cluster.call("tenant:a", "POST", f"{DB}/transactions", {"clear": own("a")}, url=url)[0] == 403


def test_the_quota_bounds_what_a_write_leaves_and_outlasts_a_restart():
    with Cluster(FILES) as cluster:
        assert write(cluster, "a", insert=waivers("a", *"123") | {"setting": [["a", "x", "1"]]}) is None
        cluster.stop()
        cluster.start()
        assert write(cluster, "a", insert=waivers("a", "4")) == "too_many_facts"
        assert write(cluster, "a", insert={"setting": [["a", "x", "long" * 300]]}) == "too_many_facts"
        assert write(cluster, "a", insert=waivers("a", "1") | {"setting": [["a", "x", "2"]]}) is None
        assert write(cluster, "a", clear=own("a"), insert=waivers("a", *"4567")) == "too_many_facts"
        assert write(cluster, "a", clear=own("a"), insert=waivers("a", *"456")) is None
        assert write(cluster, "b", insert=waivers("b", *"1234")) is None

        # The source itself has no quota, and a tenant beyond its own may still shrink.
        cluster.write("db", insert=waivers("a", *"789"))
        assert write(cluster, "a", delete=waivers("a", *"78"), insert=waivers("a", "0")) is None
        with cutwater.Client(cluster.urls(), cluster.token("tenant:a")) as client, client.producer("db") as producer:
            with pytest.raises(cutwater.Refused, match="facts"):
                producer.write(insert=waivers("a", "1"))
            producer.write(clear=own("a"), insert=waivers("a", "1"))
            assert client.source_rows("db", "waiver").rows == [("a", "1")]


def test_an_archive_replays_scoped_clears_and_refusals_alike():
    with Cluster(FILES) as cluster:
        archive = Archive(cluster)
        archive.start()
        archive.catch_up()
        assert write(cluster, "a", insert=waivers("a", *"123")) is None
        assert write(cluster, "b", insert=waivers("b", "1")) is None
        assert write(cluster, "b", insert=waivers("b", *"2345")) == "too_many_facts"
        cluster.write("db", clear=own("a"), insert=waivers("a", "4"))
        archive.catch_up()
        restored, _ = archive.restore("--as-copy")
        with restored:
            assert sorted(restored.ok("operator", "GET", f"{DB}/relations/waiver")["rows"]) == [["a", "4"], ["b", "1"]]
