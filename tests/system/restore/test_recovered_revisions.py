"""`recover` keeps the network to roll back to, and reports how the one that it is given differs from the last."""

import pytest
from harness import Cluster, eventually
from harness.recovery import findings, is_healthy, recover, restore

NETWORK = '[sources.s]\nschema = "s.dl"\n[views.item]\nfrom = "s.%s"\n'
FILES = {"s.dl": ".decl first, second(n: number)\n", "network.toml": NETWORK % "first"}


@pytest.mark.bug(330)
def test_a_rollback_works_after_recover():
    with Cluster(FILES) as cluster:
        network, file = cluster.folder / "network.toml", cluster.folder / "recovered"
        cluster.write("s", insert={"first": [[1]], "second": [[2]]})
        cluster.ok("operator", "PUT", "/v1/queries/q", ".decl q(n: number)\n.output q\nq(n) :- item(n).\n")
        cluster.define({"network.toml": NETWORK % "second"})
        assert cluster.cli("apply", network).returncode == 0
        eventually(lambda: is_healthy(cluster))

        saved = cluster.cli("recover", network, file)
        assert saved.returncode == 0, saved.stderr
        restore(cluster, "--shards", 1)

        rollback = cluster.cli("rollback")
        assert rollback.returncode == 0, f"the previous network is lost without a word: {rollback.stderr}"
        assert cluster.ok("operator", "GET", "/v1/queries/q/answer")["rows"] == [[1]]


@pytest.mark.bug(330)
def test_other_settings_are_reported_and_can_be_rolled_back():
    files = FILES | {"plain.toml": NETWORK % "first", "network.toml": NETWORK % "first" + "[quotas.t]\nqueries = 5\n"}
    with Cluster(files, "--shards", 1) as cluster:
        cluster.write("s", insert={"first": [[1]]})
        recovered = recover(cluster, "plain.toml")
        assert ["`queries`" in str(it["differences"]) for it in findings(recovered, "other_network")] == [True]
        assert recovered["revision"] == 2
        restore(cluster, "--shards", 1)
        assert cluster.cli("rollback").returncode == 0
        assert not findings(recover(cluster), "other_network")
