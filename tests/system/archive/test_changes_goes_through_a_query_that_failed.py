"""`cutwater changes` cannot pass the cut at which its query overflowed, or ran away.

A tenant's query sums some numbers. A write makes the sum overflow, so the query fails. A second write corrects that,
and the query comes back by itself. A third changes its answer. No program fails, and the network has none. In the
control, the same query fails for its quota `rows` instead.
"""

import json

import pytest
from harness import Cluster, eventually
from harness.archives import Archive
from harness.steps import read

FILES = {
    "s.dl": ".decl item(n: number) .decl wide(n: number)",
    "network.toml": """
        sources.s.schema = "s.dl"
        views.item = { from = "s.item", public = true }
        views.wide = { from = "s.wide", public = true }
        quotas.t.rows = 1000
    """,
}
QUERY = ".decl q(n: number) .output q q(n) :- n = sum x : { item(x) }. q(n) :- wide(end), n = range(0, end)."


@pytest.mark.parametrize(
    "trigger",
    [pytest.param(True, marks=pytest.mark.known_issue(1051, match="did not go through")), False],
    ids=["trigger", "control"],
)
def test_changes_goes_through_a_query_that_failed(trigger):
    with Cluster(FILES) as cluster:
        archive = Archive(cluster)
        archive.start()
        cluster.register("t", "q", QUERY)
        cluster.write("s", insert={"item": [[1]]})
        archive.catch_up()
        began = archive.catch_up()

        bad = {"item": [[2**63 - 1]]} if trigger else {"wide": [[1500]]}
        assert read(cluster, cluster.write("s", insert=bad))[0] == 409
        archive.catch_up()
        position = cluster.write("s", delete=bad)
        eventually(lambda: read(cluster, position)[0] == 200)
        assert read(cluster, cluster.write("s", insert={"item": [[2]]}))[1]["rows"] == [[3]]
        ended = archive.catch_up()

        done = archive.cli("changes", "q", "--tenant", "t", "--from", began, "--to", ended)
        diffs, rows = list(map(json.loads, done.stdout.splitlines())), {1}
        for diff in diffs:
            change = diff["changes"].get("q", {})
            rows = set() if "removed" in diff else rows - {n for [n] in change.get("delete", [])}
            rows |= {n for [n] in change.get("insert", [])}
        assert (done.returncode, any("removed" in diff for diff in diffs), rows) == (0, True, {3}), (
            f"`changes` did not go through the query's failure: {done.stderr}"
        )
