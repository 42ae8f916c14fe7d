"""No network that lacks a source or a relation with rows comes into force without `--drop-facts`."""

import itertools
import json
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import Cluster, eventually
from harness.steps import run, status

pytestmark = pytest.mark.bug(557)

KEPT, OLD, NEW = (f".decl {name}(n: number)\n" for name in ("kept", "old", "new"))
SOURCE = 'sources.s.schema = "s.dl"\n'
VIEW = 'views.kept = { from = "s.kept", public = true }\n'
FILES = {"network.toml": SOURCE + VIEW, "s.dl": KEPT + OLD}
ROWS = {"old": [[1], [2]]}
WITHOUT_OLD = {"network": SOURCE + VIEW, "files": {"s.dl": KEPT}}
REMOVALS = {
    "removed relation": {"s.dl": KEPT},
    "renamed relation": {"s.dl": KEPT + NEW},
    "renamed source": {"network.toml": 'sources.t.schema = "s.dl"\n'},
    "empty file": {"network.toml": ""},
}


def assert_refused(done):
    assert done.returncode == 1 and "--drop-facts" in done.stderr and "`s.old` has 2 rows" in done.stderr, done.stderr


def outcome(cluster, rollout):
    def has_ended():
        rollout.update(cluster.ok("operator", "GET", f"/v1/rollouts/{rollout['id']}"))
        return rollout["state"] != "building"

    eventually(has_ended)
    return rollout


def append(cluster, **transaction):
    return cluster.ok("source:s", "POST", "/v1/sources/s/transactions", transaction)


@pytest.mark.parametrize("change", REMOVALS.values(), ids=REMOVALS)
def test_a_removal_is_previewed_refused_and_then_allowed(change):
    with Cluster(FILES) as cluster:
        cluster.write("s", insert=ROWS)
        cluster.define(change)
        apply = "apply", cluster.folder / "network.toml"
        assert json.loads(run(cluster, *apply, "--preview"))["dropped_facts"] == [{"relation": "s.old", "rows": 2}]
        assert_refused(cluster.cli(*apply, "--break-queries"))
        assert json.loads(run(cluster, *apply, "--drop-facts"))["revision"] == 2
        # What has been dropped is not asked about again.
        cluster.define({"network.toml": (cluster.folder / "network.toml").read_text() + "quotas.default.rows = 9"})
        run(cluster, *apply)


def test_a_rollback_asks_too_and_a_restart_with_an_earlier_file_drops_nothing():
    with Cluster(FILES | {"s.dl": KEPT}) as cluster:
        cluster.define(FILES)
        run(cluster, "apply", cluster.folder / "network.toml")
        cluster.write("s", insert=ROWS)
        cluster.define({"s.dl": KEPT})
        cluster.stop()
        cluster.start()
        assert_refused(cluster.cli("rollback"))
        cluster.write("s", clear=["old"])
        run(cluster, "rollback")


@pytest.mark.parametrize("part", ["insert", "delete"])
def test_the_rows_of_an_unfinished_transaction_count(part):
    with Cluster(FILES) as cluster:
        cluster.write("s", insert=ROWS if part == "delete" else {})
        append(cluster, producer="p", seq=1, continued=True, **{part: ROWS})
        code, problem = cluster.call("operator", "POST", "/v1/revisions", WITHOUT_OLD)
        assert (code, problem["code"]) == (409, "has_facts")
        append(cluster, producer="p", seq=2, clear=["old"])
        # One that holds the source with other rows is no reason.
        append(cluster, producer="p", seq=3, continued=True, insert={"kept": [[1]]})
        assert outcome(cluster, cluster.ok("operator", "POST", "/v1/revisions", WITHOUT_OLD))["state"] == "in_force"


def test_a_write_while_the_revision_is_built_has_it_refused():
    with Cluster(FILES) as cluster:
        evaluators = [node["name"] for node in cluster.nodes("query")]
        for name in evaluators:
            cluster.signal(name, signal.SIGSTOP)
        rollout = cluster.ok("operator", "POST", "/v1/revisions", WITHOUT_OLD)
        append(cluster, insert=ROWS)
        for name in evaluators:
            cluster.signal(name, signal.SIGCONT)
        assert "`s.old` has 2 rows" in outcome(cluster, rollout).get("reason", "")
        cluster.write("s", insert={"old": [[3]]})


def test_a_relation_that_is_written_all_the_while_goes_only_without_rows():
    def toggle():
        """Inserts a row and deletes it until the relation is gone. Gives whether it had the row then."""
        for seq in itertools.count(1):
            write = {"producer": "p", "seq": seq, "insert" if seq % 2 else "delete": {"old": [[1]]}}
            code, _ = cluster.call("source:s", "POST", "/v1/sources/s/transactions", write)
            if code != 200:
                return code, seq % 2 == 0

    def is_applied():
        code, rollout = cluster.call("operator", "POST", "/v1/revisions", WITHOUT_OLD)
        return code == 200 and outcome(cluster, rollout)["state"] == "in_force"

    with ThreadPoolExecutor() as pool, Cluster(FILES) as cluster:
        writer = pool.submit(toggle)
        eventually(is_applied, 120)
        assert writer.result() == (400, False)


def test_a_source_whose_log_does_not_answer_is_not_taken_for_empty():
    with Cluster(FILES, "--log-servers", 6) as cluster:
        servers = [node["name"] for node in cluster.nodes("log") if "s" in node["sources"]]
        for name in servers:
            cluster.signal(name, signal.SIGSTOP)

        def is_refused_for_it():
            code, problem = cluster.once("operator", "POST", "/v1/revisions", WITHOUT_OLD)
            assert code in (None, 503)
            return "--drop-facts" in str(problem)

        eventually(is_refused_for_it)
        cluster.call("operator", "POST", "/v1/revisions", WITHOUT_OLD | {"drop_facts": True})
        eventually(lambda: status(cluster)["revision"] == 2)
