"""A feed takes its snapshot, however the transactions end for which its new slot waits."""

from contextlib import ExitStack

import pytest
from harness import Cluster, Feed, Postgres, eventually, network

AWAITED = "SELECT transactionid FROM pg_locks WHERE NOT granted"


@pytest.mark.bug(480)
def test_a_snapshot_is_taken_among_overlapping_transactions_that_roll_back():
    with Cluster(network("t(id: number)")) as cluster, Postgres() as postgres:
        postgres.sql("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)")
        with ExitStack() as first, ExitStack() as second:
            awaited = first.enter_context(postgres.open_transaction())
            with Feed(cluster, postgres) as feed:
                eventually(lambda: postgres.sql(AWAITED) == [(awaited,)])
                awaited = second.enter_context(postgres.open_transaction())
                first.close()
                eventually(lambda: postgres.sql(AWAITED) == [(awaited,)])
                with postgres.open_transaction():
                    second.close()
                    feed.await_rows(cluster, "t", [(1,)])
