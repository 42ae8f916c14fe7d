"""The Postgres feed of a restored cluster gets the slot, though the cluster that it replaces and its feed still run."""

import subprocess

import pytest
from harness import PORT, Cluster, Feed, Postgres, eventually, network, rows, wait_for
from harness.steps import run

FILES = network("t(id: number)")


@pytest.mark.parametrize(
    "is_stopped", [True, pytest.param(False, marks=pytest.mark.known_issue(1430, match="the slot is kept"))]
)
def test_a_replaced_clusters_feed_gives_way(is_stopped):
    with Cluster(FILES) as old, Postgres() as postgres:
        postgres.sql("CREATE TABLE t (id int PRIMARY KEY)")
        with Feed(old, postgres).await_stream() as first:
            new, backup = Cluster(FILES, port=PORT + 100), old.folder / "backup"
            run(old, "backup", backup)
            subprocess.run([old.binary, "restore", backup, "--data", new.data()], check=True, capture_output=True)
            with new, Feed(new, postgres) as second:
                eventually(lambda: "standing by" in second.log())
                postgres.sql("INSERT INTO t VALUES (1)")
                eventually(lambda: rows(old, "t") == [(1,)])
                if is_stopped:
                    first.process.kill()
                assert wait_for(lambda: rows(new, "t") == [(1,)], 30), "the slot is kept"
