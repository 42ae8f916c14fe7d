"""A cursor from before the upgrade is gone if its query has had a corrected rule between the two, and only then.

Under 0.8.0 each query is acknowledged, and then a revision comes. Its name says in which of the two revisions its
program has such a rule.
"""

import pytest
from harness import eventually
from harness.steps import apply, await_floor
from harness.stored import RETENTION, Stored

FIXTURE = "language/format12-revised"
ACKED = {"always": 410, "first": 410, "second": 410, "never": 200}


def resume(cluster, query, after="acked&replay=true"):
    def attempt():
        with cluster.open("tenant:t", "GET", f"/v1/watch?queries={query}&after={after}") as watch:
            return watch.status != 503 and watch.status

    return eventually(attempt)


@pytest.mark.bug(1193)
def test_a_replay_through_a_corrected_rule_is_gone():
    with Stored(FIXTURE) as cluster:
        assert {query: resume(cluster, query) for query in ACKED} == ACKED
        later = {query: resume(cluster, query, cursor) for query, cursor in cluster.served.items()}
        assert later == ACKED | {"first": 200}


@pytest.mark.bug(1192)
def test_a_cursor_stays_gone_when_the_floor_has_passed_its_revision():
    cluster = Stored(FIXTURE)
    cluster.flags = [RETENTION[0], "2s"]
    with cluster:
        plain, corrected = ((cluster.folder / f"{name}.dl").read_text() for name in ("never", "always"))
        # A rule that only comes after the upgrade has never had another meaning.
        apply(cluster, {"always.dl": plain, "second.dl": plain, "never.dl": corrected})
        apply(cluster, {"never.dl": plain})
        for restarts in range(2):
            if restarts:
                cluster.crash()
                cluster.start()
            await_floor(cluster)
            await_floor(cluster)
            assert {query: resume(cluster, query, "acked") for query in ACKED} == ACKED
