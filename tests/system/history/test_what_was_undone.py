"""Once a cluster has gone on from a backup or from snapshots of all its logs' volumes, nothing undone comes back."""

import shutil
import signal

import pytest
from harness import Cluster, eventually
from harness.folders import do_without, reseal
from harness.hosts import FILES, Hosts
from harness.recovery import Snapshot


class Zoned(Cluster):
    """With these zones, the host without a log server has the program's first copy, which readers prefer."""

    def launch(self, host):
        self.hosts = 1
        zones = "127.0.0.1@a,127.0.0.2@b,127.0.0.3@c,127.0.0.4@a"
        super().launch(host, "--hosts", zones, "--host", f"127.0.0.{host}")
        self.hosts = 4


def named_network(name):
    """Its program puts the name into each row, and its source has a relation that the others lack."""
    return {
        f"{name}.toml": f'[sources.s]\nschema = "s-{name}.dl"\n[programs.p]\nrules = "{name}.dl"\n'
        'inputs.item = "s.item"\n[views.v]\nfrom = "p.out"\npublic = true\n',
        f"s-{name}.dl": f".decl item(n: number)\n.decl only_{name}(n: number)\n",
        f"{name}.dl": ".decl item(n: number)\n.decl out(rules: symbol, n: number)\n.input item\n.output out\n"
        f'out("{name}", n) :- item(n).\n',
    }


@pytest.mark.bug(166)
def test_a_host_with_an_undone_catalog_gives_no_row_and_takes_no_write_by_it():
    def revision_at(url):
        status, network = cluster.once("operator", "GET", "/v1/network", url=url, timeout=2)
        return status == 200 and network["revision"]

    def check():
        for _ in range(10):
            written.append(["present", len(written)])
            position = cluster.write("s", insert={"item": [written[-1][1:]]})
            answer = "tenant:t", "GET", f"/v1/queries/q/answer?at_least=s:{position}"
            assert sorted(cluster.ok(*answer)["rows"]) == written
        status, other = cluster.once(*answer, url=stale, timeout=2)
        assert status != 200 or sorted(other["rows"]) == written
        write = "source:s", "POST", "/v1/sources/s/transactions", {"insert": {"only_undone": [[1]]}}
        assert cluster.once(*write, url=stale, timeout=2)[0] != 200
        return status == 200

    files, written = named_network("network") | named_network("undone") | named_network("present"), []
    with Zoned(files, "--move-after", "1h", "--gateways", 4, "--shards", 1, hosts=4) as cluster:
        cluster.register("t", "q", ".decl q(rules: symbol, n: number)\n.output q\nq(rules, n) :- v(rules, n).")
        eventually(lambda: len(cluster.urls()) == 4)
        away = next(host for host in cluster.ups if not cluster.nodes("log", host))
        others = sorted({1, 2, 3, 4} - {away})
        gateway, stale = (cluster.nodes("gateway", host)[0]["url"] for host in (others[0], away))
        assert any(node["name"] == "p-0" for node in cluster.nodes(host=away))
        cluster.stop()
        older = Snapshot(cluster, map(cluster.data, others))
        cluster.start()
        assert cluster.cli("apply", cluster.folder / "undone.toml").returncode == 0
        eventually(lambda: revision_at(stale) == 2)

        # Its nodes run on, while the others go back and give the same ids to another network.
        cluster.ups[away].send_signal(signal.SIGSTOP)
        cluster.stop(*others)
        older.put_back()
        for host in others:
            cluster.launch(host)
        do_without(cluster, [away], others)
        eventually(lambda: revision_at(gateway) == 1)
        cluster.urls = lambda: [gateway]
        assert cluster.cli("apply", cluster.folder / "present.toml").returncode == 0
        check()

        cluster.crash(away)
        cluster.launch(away)
        eventually(lambda: "has another history of this cluster" in cluster.log(away))
        check()

        # That is the remedy which it names.
        cluster.crash(away)
        shutil.rmtree(cluster.data(away))
        cluster.launch(away)
        eventually(check)


@pytest.mark.bug(213)
def test_later_hosts_take_no_replica_though_a_server_has_since_moved_again():
    first, later = (1, 2, 3), (4, 5)
    with Hosts() as cluster:
        cluster.add()
        cluster.stop()
        for host in first:
            cluster.copy(host)
        cluster.start()
        cluster.join(*later)
        cluster.outlast(1, 2)
        # So that the undone history has the higher version of the catalog.
        for rows in range(1000, 1004):
            cluster.define({"later.toml": FILES["network.toml"] + f"[quotas.t]\nrows = {rows}\n"})
            assert cluster.cli("apply", cluster.folder / "later.toml").returncode == 0
        cluster.stop()

        for host in first:
            cluster.put_back(host)
        reseal(cluster, *first)
        cluster.keys = [1]
        cluster.start()
        cluster.urls = lambda: [cluster.url(3)]
        cluster.add()
        cluster.join(6)
        assert cluster.cli("drain", "127.0.0.2").returncode == 0
        cluster.stop(2)
        cluster.join(*later)
        cluster.await_warning(3, "another history")
        cluster.add()
        cluster.assert_serves_all(3)

        cluster.stop()
        cluster.launch(1), cluster.launch(3), cluster.launch(6, join=True)
        cluster.add()
        cluster.assert_serves_all(3)


def test_a_restore_keeps_a_query_that_grew_slowly_and_never_serves_its_acknowledged_cursor():
    """Each row takes a good part of the quota of work, so all of them at once take many times that."""
    query = ".decl q(k: number)\n.output q\nq(k) :- item(k), x = range(1, 4000), x * (x + k) = k + 1."
    files = FILES | {"network.toml": FILES["network.toml"] + "[quotas.t]\nwork = 100000\n"}

    def answer(position):
        return cluster.ok("tenant:t", "GET", f"/v1/queries/q/answer?at_least=s:{position}")

    def resume(after):
        watch = ("tenant:t", "GET", f"/v1/watch?queries=q&after={after}")
        return eventually(lambda: (status := cluster.open(*watch).status) != 503 and status)

    with Cluster(files, "--retention", "2s") as cluster:
        cluster.register("t", "q", query)
        for key in range(1, 61):
            cursor = answer(cluster.write("s", insert={"item": [[key]]}))["cursor"]
        acknowledge = "tenant:t", "POST", "/v1/acks"
        eventually(lambda: cluster.call(*acknowledge, {"queries": ["q"], "cursor": answer(60)["cursor"]})[0] < 300)
        assert cluster.cli("backup", cluster.folder / "backup").returncode == 0
        cluster.restore(cluster.folder / "backup")
        restored = answer(60)
        assert len(restored["rows"]) == 60

        cluster.write("s", delete={"item": [[1]]})
        eventually(lambda: resume(restored["cursor"]) == 410)
        assert [eventually(lambda after=after: {resume(after)} - {503}) for after in (cursor, "acked")] == [{410}] * 2
