"""A sink that must add columns to `cutwater_sinks` is not stopped by its predecessor, and locks no reader out."""

import subprocess
from contextlib import contextmanager

import pytest
from harness import eventually
from harness.sinks import await_rows, start_sink, stop

pytestmark = pytest.mark.bug(405)
FENCE = f"SELECT FROM pg_advisory_lock({int.from_bytes(b'cwsk', 'big')}, hashtext('public.s') & 2147483647);"


@contextmanager
def paused_old_sink(cluster, postgres, fence):
    """Leaves the table as 0.6.0 has it, and holds the locks of a sink within its transaction."""
    sink = start_sink(cluster, postgres)
    await_rows(sink, postgres, [])
    stop(sink)
    postgres.sql("ALTER TABLE cutwater_sinks DROP changes, DROP changes_file")
    cluster.write("s", insert={"e": [["a", 1]]})
    command = [postgres.bin / "psql", "-Xq", postgres.url]
    with subprocess.Popen(command, stdin=subprocess.PIPE, text=True) as psql:
        statements = f"{fence} BEGIN; UPDATE cutwater_sinks SET cut = cut; SET application_name = paused;"
        print(statements, file=psql.stdin, flush=True)
        eventually(lambda: postgres.sql("SELECT 1 FROM pg_stat_activity WHERE application_name = 'paused'"))
        yield


def test_it_ends_the_session_of_its_predecessor_first(cluster, postgres):
    with paused_old_sink(cluster, postgres, FENCE):
        await_rows(start_sink(cluster, postgres), postgres, [("a", 1)])


def test_readers_go_on_while_it_waits_for_another_subscriptions_sink(cluster, postgres):
    with paused_old_sink(cluster, postgres, ""):
        sink = start_sink(cluster, postgres)
        eventually(lambda: postgres.sql("SELECT 1 FROM pg_locks WHERE NOT granted"))
        assert postgres.sql("SET lock_timeout = '30s'; SELECT subscription FROM cutwater_sinks") == [("s",)]
        eventually(lambda: "cannot add columns" in sink.said())
    await_rows(sink, postgres, [("a", 1)])
