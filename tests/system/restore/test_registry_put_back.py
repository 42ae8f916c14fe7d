"""The registry is put back to before an `apply`, and the sources are not.

The cluster then changes nothing. The newer folders lose nothing, and `recover` gives each row under its own name.
"""

import json
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import Cluster, eventually, wait_for
from harness.folders import why_it_waits
from harness.recovery import Snapshot, findings, is_healthy, launch, log_folders, recover, restore


def files(*relations, sources=("s",), keys="", audience="public = true"):
    """A network with a view of each relation, over all sources."""
    network = "".join(f'[sources.{source}]\nschema = "s.dl"\n{keys}\n' for source in sources)
    network += "".join(f'[views.{name}]\nfrom = "*.{name}"\n{audience}\n' for name in ("vm", *relations))
    return {"network.toml": network, "s.dl": f".decl {', '.join(('vm', *relations))}(tenant: symbol, name: symbol)\n"}


def apply(cluster, definition, *flags):
    cluster.define(definition)
    applied = cluster.cli("apply", cluster.folder / "network.toml", *flags)
    assert applied.returncode == 0, applied.stderr


def rows(cluster, relation, source="s"):
    return sorted(cluster.ok("operator", "GET", f"/v1/relations/{source}/{relation}")["rows"])


def snapshot(cluster, folders=None):
    """Of the servers of the cut log and the registry, unless others are named."""
    folders = folders or log_folders(cluster, None)
    cluster.stop()
    taken = Snapshot(cluster, folders)
    cluster.start()
    return taken


def put_back(cluster, taken):
    cluster.stop()
    taken.put_back()
    launch(cluster)
    why_it_waits(cluster)
    assert_changes_nothing(cluster)


def assert_changes_nothing(cluster):
    other = files("intruder")
    text = {"network": other["network.toml"], "files": {"s.dl": other["s.dl"]}}
    requests = [
        ("source:s", "POST", "/v1/sources/s/transactions", {"insert": {"vm": [["acme", "never"]]}}),
        ("operator", "POST", "/v1/revisions", text),
        ("operator", "GET", "/v1/backup"),
    ]
    with ThreadPoolExecutor() as pool:
        outcomes = pool.map(lambda request: cluster.call(*request, patience=5, timeout=10)[0], requests)
    assert set(outcomes) <= {503, None}


@pytest.fixture
def cluster():
    with Cluster(files(), "--log-servers", 6, "--shards", 1) as cluster:
        yield cluster


@pytest.mark.bug(113)
@pytest.mark.bug(201)
@pytest.mark.bug(202)
def test_rows_keep_their_relations_whatever_the_order_and_those_without_a_place_are_told_and_kept(cluster):
    older = snapshot(cluster)
    apply(cluster, files("zone"))
    apply(cluster, files("port", "zone", "denied"))
    cluster.write("s", insert={name: [["acme", name]] for name in ("vm", "zone", "port", "denied")})
    put_back(cluster, older)
    cluster.define(files("allowed", "port", "zone"))
    recovered = recover(cluster)
    assert findings(recovered, "rows_without_place") == [{"source": "s", "relation": "denied", "rows": 1}]
    assert findings(recovered, "queries_lost") == [{"all": False}]
    restore(cluster)
    assert rows(cluster, "allowed") == []
    apply(cluster, files("later", "allowed", "denied", "port", "zone"))
    assert rows(cluster, "later") == []
    for name in "vm", "zone", "port", "denied":
        assert rows(cluster, name) == [["acme", name]]


@pytest.mark.bug(113)
@pytest.mark.bug(166)
def test_the_newer_folders_lose_nothing(cluster):
    older, folders = snapshot(cluster), log_folders(cluster, None)
    apply(cluster, files("denied"))
    position = cluster.write("s", insert={"denied": [["acme", "bad"]]})
    cluster.stop()
    newer = Snapshot(cluster, folders)
    put_back(cluster, older)
    cluster.stop()
    newer.put_back()
    cluster.start()
    assert cluster.write("s") == position + 1
    eventually(lambda: cluster.ok("operator", "GET", "/v1/relations/s/vm")["positions"]["s"] > position)
    assert (rows(cluster, "denied"), rows(cluster, "vm")) == ([["acme", "bad"]], [])


@pytest.mark.bug(113)
def test_a_relation_that_was_emptied_lends_neither_its_key_nor_its_held_rows_to_another(cluster):
    older = snapshot(cluster)
    apply(cluster, files("bastion", "allow", keys='keys.bastion = ["tenant"]'))
    cluster.write("s", producer="w", seq=1, insert={"bastion": [["acme", "vm-0"]], "allow": [["acme", "vm-0"]]})
    cluster.write("s", producer="w", seq=2, delete={"bastion": [["acme", "vm-0"]]})
    cluster.write("s", producer="p", seq=1, continued=True, delete={"allow": [["acme", "vm-0"]]})
    put_back(cluster, older)
    cluster.define(files("quarantined", "deny", keys='keys.quarantined = ["name"]'))
    recover(cluster)
    restore(cluster)
    assert (rows(cluster, "quarantined"), rows(cluster, "deny")) == ([], [])
    both = [["acme", "vm-1"], ["acme", "vm-2"]]
    cluster.write("s", producer="p", seq=2, insert={"quarantined": both})
    assert eventually(lambda: rows(cluster, "quarantined")) == both
    log = cluster.ok("source:s", "GET", "/v1/sources/s/transactions?after=2")
    assert json.loads(log.splitlines()[0])["delete"] == {"allow": [["acme", "vm-0"]]}


@pytest.mark.bug(113)
def test_a_registry_that_goes_back_to_a_staging_that_was_refused_gives_no_rows_away(cluster):
    servers, evaluators = [node for node in cluster.nodes("log") if not node["sources"]], cluster.nodes("query")

    def signal_all(nodes, number):
        for node in nodes:
            cluster.signal(node["name"], number)

    signal_all(evaluators, signal.SIGSTOP)
    cluster.define(files("port"))
    with ThreadPoolExecutor() as pool:
        refused = pool.submit(cluster.cli, "apply", cluster.folder / "network.toml", "--timeout", "8s")
        eventually(lambda: cluster.ok("operator", "GET", "/v1/status").get("staged"))
        signal_all(servers, signal.SIGSTOP)
        staged = Snapshot(cluster, [node["dir"] for node in servers])
        signal_all(servers, signal.SIGCONT)
        assert refused.result().returncode == 1
    signal_all(evaluators, signal.SIGCONT)
    apply(cluster, files("port"))
    cluster.write("s", insert={"port": [["acme", "22"]]})
    put_back(cluster, staged)
    recover(cluster)
    restore(cluster)
    assert rows(cluster, "port") == [["acme", "22"]]


@pytest.mark.bug(201)
@pytest.mark.bug(202)
def test_sources_that_the_registry_has_lost_keep_their_rows_and_positions():
    with Cluster(files(sources=("s", "t")), "--log-servers", 9, "--shards", 1) as cluster:
        older = snapshot(cluster)
        apply(cluster, files(sources=("s", "t", "us")))
        apply(cluster, files(sources=("eu", "s", "t", "us")))
        for source in "eu", "us":
            cluster.write(source, insert={"vm": [["acme", source]]})
        cluster.write("s", producer="p", seq=1, continued=True, follows={"us": 1})
        put_back(cluster, older)
        cluster.define(files(sources=("asia", "eu", "s", "t")))
        assert findings(recover(cluster), "rows_without_place") == [{"source": "us", "relation": "vm", "rows": 1}]
        restore(cluster)
        assert cluster.ok("source:s", "GET", "/v1/sources/s/transactions?after=0")["follows"] == {"us": 1}
        apply(cluster, files(sources=("asia", "eu", "s", "t", "us")))
        assert [rows(cluster, "vm", source) for source in ("asia", "eu", "us")] == [
            [],
            [["acme", "eu"]],
            [["acme", "us"]],
        ]
        assert [cluster.write(source) for source in ("asia", "eu", "us")] == [1, 2, 2]


@pytest.mark.bug(201)
@pytest.mark.parametrize("second", ["put back", "lost"])
def test_a_relation_that_only_the_last_server_to_start_knows_is_not_given_away(second):
    with Cluster(files(), "--log-servers", 6, "--shards", 1, "--move-after", "5m", hosts=6) as cluster:
        assert {node["host"][-1] for node in cluster.nodes("log") if node["sources"]} == {*"456"}
        cluster.write("s", insert={"vm": [["acme", "vm"]]})
        older = snapshot(cluster, [cluster.data(host) for host in (1, 2, 3, 5)])
        eventually(lambda: is_healthy(cluster))
        cluster.crash(6)
        apply(cluster, files("denied"))
        cluster.write("s", insert={"denied": [["acme", "bad"]]})
        cluster.stop()
        older.put_back()
        if second == "lost":
            shutil.rmtree(cluster.data(5))
        cluster.define(files())
        launch(cluster, 1, 2, 3, 6)
        cluster.launch(5)
        assert_changes_nothing(cluster)
        launch(cluster, 4)
        why_it_waits(cluster)
        assert_changes_nothing(cluster)
        cluster.define(files("allowed", "denied"))
        recover(cluster)
        restore(cluster)
        assert (rows(cluster, "allowed"), rows(cluster, "denied")) == ([], [["acme", "bad"]])


@pytest.mark.bug(148)
@pytest.mark.bug(198)
def test_sources_outlast_the_loss_of_the_whole_registry(cluster):
    apply(cluster, files("denied"))
    cluster.register("acme", "q", ".decl q(n: symbol)\n.output q\nq(n) :- denied(_, n).")
    cluster.write("s", insert={"denied": [["acme", "bad"]]})
    cursor = cluster.ok("tenant:acme", "GET", "/v1/queries/q/answer?at_least=s:1")["cursor"]
    folders = log_folders(cluster, None)
    cluster.stop()
    for folder in folders:
        shutil.rmtree(folder)
    launch(cluster)
    why_it_waits(cluster)
    assert_changes_nothing(cluster)
    assert findings(recover(cluster), "queries_lost") == [{"all": True}]
    restore(cluster)
    cluster.register("acme", "q", ".decl q(n: symbol)\n.output q\nq(n) :- denied(_, n).")
    assert cluster.call("tenant:acme", "GET", f"/v1/watch?queries=q&after={cursor}", timeout=5)[0] == 410
    assert (cluster.write("s"), rows(cluster, "denied")) == (2, [["acme", "bad"]])


def test_a_view_that_was_made_private_does_not_become_public_again(cluster):
    cluster.register("acme", "q", ".decl q(n: symbol)\n.output q\nq(n) :- vm(_, n).")
    older, private = snapshot(cluster), files(audience='tenant_column = "tenant"')
    apply(cluster, private, "--break-queries")
    cluster.write("s", insert={"vm": [["acme", "own"], ["globex", "secret"]]})
    put_back(cluster, older)
    assert cluster.once("tenant:acme", "GET", "/v1/queries/q/answer", timeout=10)[0] in (503, None)
    cluster.define(files())
    refused = cluster.cli("recover", cluster.folder / "network.toml", cluster.folder / "recovered")
    assert refused.returncode == 1 and "more of the view `vm`" in refused.stderr
    cluster.define(private)
    recover(cluster)
    cluster.define(files())
    restore(cluster)
    assert cluster.ok("tenant:acme", "GET", "/v1/queries/q/answer?at_least=s:1")["rows"] == [["own"]]
    assert cluster.cli("rollback").returncode == 1


def test_a_network_must_fit_the_rows_and_ends_only_the_queries_whose_views_it_lacks(cluster):
    apply(cluster, files("denied", "empty"))
    for view in "vm", "denied":
        cluster.register("acme", view, f".decl q(n: symbol)\n.output q\nq(n) :- {view}(_, n).")
    cluster.write("s", insert={"vm": [["acme", "vm"]]})
    cluster.define(files(keys='keys.vm = ["name"]'))
    refused = cluster.cli("recover", cluster.folder / "network.toml", cluster.folder / "recovered")
    assert refused.returncode == 1 and "`s.vm` would have other keys" in refused.stderr
    cluster.define(files("empty", keys='keys.empty = ["name"]'))
    assert findings(recover(cluster), "query_ended") == [{"tenant": "acme", "query": "denied"}]
    restore(cluster)
    assert cluster.ok("tenant:acme", "GET", "/v1/queries/vm/answer")["rows"] == [["vm"]]
    assert cluster.call("tenant:acme", "GET", "/v1/queries/denied/answer")[0] == 409
    for tenant in "acme", "globex":
        cluster.write("s", insert={"empty": [[tenant, "a"]]})
    assert wait_for(lambda: rows(cluster, "empty") == [["globex", "a"]])
