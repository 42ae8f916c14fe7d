"""`cutwater changes` holds a query to its tenant's quotas, and goes on past a cut at which it fails.

A write makes a query overflow, or exceed a quota. A second write corrects that, and the query comes back by itself.
A third changes its answer. The diffs are those that a subscriber got.
"""

import json

import pytest
from harness import Cluster, eventually
from harness.archives import Archive
from harness.steps import read

FILES = {
    "s.dl": ".decl item(t: symbol, n: number) .decl wide(n: number) .decl long(n: number)",
    "network.toml": """
        sources.s.schema = "s.dl"
        views.item = { from = "s.item", tenant_column = "t" }
        views.wide = { from = "s.wide", public = true }
        views.long = { from = "s.long", public = true }
        quotas.t = { rows = 1000, work = 1_000_000 }
    """,
}
QUERY = """.decl q(n: number) .output q
    q(n) :- n = sum x : { item(_, x) }.
    q(n) :- wide(end), n = range(0, end).
    q(n) :- long(end), n = range(0, end), n % 7 = 8."""
WRITES = {
    "overflow": {"item": [["t", 2**63 - 1]]},
    "rows": {"wide": [[1500]]},
    "runaway-rows": {"wide": [[10**15]]},
    "runaway-work": {"long": [[10**15]]},
}


def changes(archive, began, ended):
    done = archive.cli("changes", "q", "--tenant", "t", "--from", began, "--to", ended)
    assert done.returncode == 0, f"`changes` did not go through the query's failure: {done.stderr}"
    diffs = map(json.loads, done.stdout.splitlines())
    rows = {"delete": [], "insert": []}
    return ["removed" if "removed" in it else ("added" in it, rows | it["changes"]["q"]) for it in diffs]


@pytest.mark.bug(1051)
@pytest.mark.parametrize("fault", WRITES)
@pytest.mark.parametrize("is_new", [False, True], ids=["answered", "new"])
def test_changes_goes_through_a_query_that_failed(fault, is_new):
    with Cluster(FILES) as cluster:
        archive = Archive(cluster)
        archive.start()
        position = cluster.write("s", insert={"item": [["t", 1], ["u", 2**63 - 1]]})
        if not is_new:
            cluster.register("t", "q", QUERY)
            assert read(cluster, position)[1]["rows"] == [[1]]
        archive.catch_up()
        began = archive.catch_up()

        position = cluster.write("s", insert=WRITES[fault])
        if is_new:
            cluster.register("t", "q", QUERY)
        assert read(cluster, position)[0] == 409
        archive.catch_up()
        failed = archive.catch_up()
        position = cluster.write("s", delete=WRITES[fault])
        eventually(lambda: read(cluster, position)[0] == 200)
        assert read(cluster, cluster.write("s", insert={"item": [["t", 2]]}))[1]["rows"] == [[3]]
        ended = archive.catch_up()

        afterwards = [(True, {"delete": [], "insert": [[1]]}), (False, {"delete": [[1]], "insert": [[3]]})]
        assert changes(archive, began, ended) == ["removed"] * (not is_new) + afterwards
        assert changes(archive, failed, ended) == afterwards
