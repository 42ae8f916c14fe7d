"""`cutwater feed postgres`, between a real Postgres and a real cluster.

SNAPSHOT_ROWS and FAULTS in the environment make the tests of faults larger.
"""

import json
import os
import random
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import httpx
import pytest
from cluster import Cluster, wait_for
from http_server import serving
from postgres import TRANSFER, Feed

SNAPSHOT_ROWS = int(os.environ.get("SNAPSHOT_ROWS", 400_000))
FAULTS = int(os.environ.get("FAULTS", 9))
SCHEMA = """
.decl account(aid: number, abalance: number)
.decl vm(name: symbol, id: number, note: symbol, up: number, since: symbol)
.decl lsn(lsn: symbol)
"""
NETWORK = {
    "db.dl": SCHEMA,
    "total.dl": """
        .decl account(aid: number, abalance: number) .input account
        .decl total(accounts: number, balance: number) .output total
        total(n, s) :- n = count : { account(_, _) }, s = sum b : { account(_, b) }.""",
    "network.toml": """
        sources.db = { schema = "db.dl", keys.account = ["aid"], keys.vm = ["id"] }
        programs.total = { rules = "total.dl", inputs.account = ["db.account"] }
        views.total.from = ["total.total"]
        views.account.from = ["db.account"]
        views.vm.from = ["db.vm"]
        views.lsn.from = ["db.lsn"]""",
}
QUERIES = {
    "total": "answer(n: number, s: number) answer(n, s) :- total(n, s).",
    "nonzero": "answer(a: number, b: number) answer(a, b) :- account(a, b), b != 0.",
    "vm": "answer(i: number, n: symbol, t: symbol, u: number) answer(i, n, t, u) :- vm(n, i, t, u, _).",
    "since": "answer(s: symbol) answer(s) :- vm(_, _, _, _, s).",
    "lsn": "answer(l: symbol) answer(l) :- lsn(l).",
}
ACCOUNTS = ["--table", "account=pgbench_accounts", "--lsn-relation", "lsn"]
VMS = """
CREATE TABLE vm (id bigint PRIMARY KEY, unused float, name text, note text, up boolean,
                 since timestamptz DEFAULT '2027-01-04 10:30+01');
INSERT INTO vm (id, name, note, up) VALUES (1, 'a', '', true), (2, E'Zoë\\t"b"', '', false);
"""
A, B = (1, "a", "", 1), (2, 'Zoë\t"b"', "", 0)


@pytest.fixture
def cluster(tmp_path, port):
    with Cluster.of(NETWORK, tmp_path, port) as cluster, cluster.client("operator") as cluster.operator:
        for name, rules in QUERIES.items():
            cluster.operator.add_query(name, f".output answer .decl {rules}")
        yield cluster


def diffs(cluster, query):
    """What each diff from now on inserts and deletes."""
    events = cluster.operator.watch(query)
    next(events)
    return ((event.changes[query].insert, event.changes[query].delete) for event in events if event.kind == "diff")


def number(lsn):
    high, low = lsn.split("/")
    return int(high, 16) << 32 | int(low, 16)


def catch_up(cluster, postgres):
    """Waits for all that was committed to `pgbench_accounts`, as the source's own LSN tells."""
    [(lsn,)] = postgres.sql("SELECT pg_current_wal_lsn()")
    postgres.sql("UPDATE pgbench_accounts SET abalance = abalance WHERE aid = 1")
    wait_for(lambda: any(number(row[0]) > number(lsn) for row in cluster.operator.answer("lsn").rows))


def test_the_sum_of_balances_never_changes_whatever_is_killed(cluster, postgres, tmp_path):
    assert postgres.pgbench("-iq").wait() == 0
    (tmp_path / "transfer.sql").write_text(TRANSFER)
    totals, is_over = diffs(cluster, "total"), threading.Event()

    def transfer():
        while not is_over.is_set():
            arguments = ["-n", "-c8", "-j4", "-T2", "-Mprepared", "-f", tmp_path / "transfer.sql"]
            postgres.pgbench(*arguments, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL).wait()

    with Feed(cluster, postgres, *ACCOUNTS) as feed, ThreadPoolExecutor() as pool:
        load, chance = pool.submit(transfer), random.Random(25)
        try:
            assert next(totals) == ({(100_000, 0)}, {(0, 0)})
            for fault in range(FAULTS):
                time.sleep(chance.random())
                if fault % 3 == 0:
                    feed.restart()
                elif fault % 3 == 1:
                    postgres.crash()
                else:
                    cluster.restart(f"log-{fault // 3 % 3}")
                    cluster.restart(chance.choice([node["name"] for node in cluster.nodes() if node["role"] != "log"]))
                    catch_up(cluster, postgres)
        finally:
            is_over.set()
            load.result()
        catch_up(cluster, postgres)
        rows = postgres.sql("SELECT aid, abalance FROM pgbench_accounts WHERE abalance <> 0")
        assert rows and cluster.operator.answer("nonzero").rows == {tuple(map(int, row)) for row in rows}
        postgres.sql("INSERT INTO pgbench_accounts VALUES (0, 1, 7)")
        assert next(totals) == ({(100_001, 7)}, {(100_000, 0)})


def test_a_snapshot_and_a_large_transaction_each_appear_in_one_cut_though_the_feed_is_killed(cluster, postgres):
    postgres.sql(f"""CREATE TABLE pgbench_accounts AS SELECT generate_series(1, {SNAPSHOT_ROWS}) aid, 1 abalance;
                     ALTER TABLE pgbench_accounts ADD PRIMARY KEY (aid)""")
    totals, source = diffs(cluster, "total"), cluster.client("source:db")

    def kill_halfway():
        def seq():
            return getattr(source.latest_write("db", "feed"), "seq", 0)

        # A part has about 100,000 of these rows.
        halfway = seq() + 1 + SNAPSHOT_ROWS // 200_000

        def forward_all_but_the_end(method, path, headers, body):
            # Several parts are in flight, so the last could arrive before the kill.
            write = json.loads(body or "{}")
            if write.get("seq", 0) > halfway and not write.get("continued"):
                return None
            url, headers = cluster.gateways[0] + path, headers | {"accept-encoding": "identity"}
            return httpx.request(method, url, headers=headers, content=body, trust_env=False, timeout=None)

        with (
            serving(forward_all_but_the_end) as url,
            Feed(cluster, postgres, *ACCOUNTS, "--url", url, "--token", cluster.token("source:db")),
        ):
            wait_for(lambda: seq() >= halfway)
        wait_for(lambda: cluster.holders() == ["feed"])

    kill_halfway()
    postgres.sql("DELETE FROM pgbench_accounts WHERE aid <= 10")
    rows = SNAPSHOT_ROWS - 10
    with Feed(cluster, postgres, *ACCOUNTS):
        assert next(totals) == ({(rows, rows)}, {(0, 0)})

    postgres.sql("UPDATE pgbench_accounts SET abalance = 2")
    kill_halfway()
    cluster.restart("log-0")
    with Feed(cluster, postgres, *ACCOUNTS), source:
        assert next(totals) == ({(rows, 2 * rows)}, {(rows, rows)})
        wait_for(lambda: not cluster.holders())


def test_every_kind_of_change_arrives_and_a_lost_slot_costs_only_the_net_change(cluster, postgres):
    postgres.sql(VMS)
    vms = diffs(cluster, "vm")
    with Feed(cluster, postgres, "--table", "vm") as feed:
        assert next(vms) == ({A, B}, set())
        assert cluster.operator.answer("since").rows == {("2027-01-04 09:30:00+00",)}
        postgres.sql("UPDATE vm SET unused = 1; UPDATE vm SET id = 3 WHERE id = 1; UPDATE vm SET up = true")
        assert next(vms) == ({(3, *A[1:]), (*B[:3], 1)}, {A, B})
        postgres.sql("DELETE FROM vm WHERE id = 2")
        assert next(vms) == (set(), {(*B[:3], 1)})

        # Postgres waits for its slots before it stops.
        postgres.sql("CREATE TABLE other ()")
        postgres.stop(signal.SIGINT)
        postgres.start()
        postgres.sql("TRUNCATE vm; INSERT INTO vm VALUES (1, 0, 'a', '', true)")
        assert next(vms) == ({A}, {(3, *A[1:])})

        # This value is stored apart from its row, and an update of another column has it only in the old row.
        [(long,)] = postgres.sql("SELECT string_agg(md5(n::text), '') FROM generate_series(1, 1000) n")
        postgres.sql(f"ALTER TABLE vm REPLICA IDENTITY FULL; INSERT INTO vm VALUES (4, 0, 'd', '{long}', true)")
        assert next(vms) == ({(4, "d", long, 1)}, set())
        postgres.sql("UPDATE vm SET up = false WHERE id = 4")
        assert next(vms) == ({(4, "d", long, 0)}, {(4, "d", long, 1)})

        feed.kill()
        wait_for(lambda: postgres.sql("SELECT active FROM pg_replication_slots") == [("f",)])
        postgres.sql("SELECT pg_drop_replication_slot('cutwater_db'); DELETE FROM vm WHERE id = 4")
        feed.start()
        assert next(vms) == (set(), {(4, "d", long, 0)})

        with Feed(cluster, postgres, "--table", "vm") as second:
            second.await_log("standing by")
            postgres.sql("UPDATE vm SET up = false")
            assert next(vms) == ({(*A[:3], 0)}, {A})
            feed.restart()
            postgres.sql("UPDATE vm SET up = true")
            assert next(vms) == ({A}, {(*A[:3], 0)})


def test_of_two_feeds_with_slots_of_their_own_the_earlier_is_fenced(cluster, postgres):
    postgres.sql(VMS)
    vms = diffs(cluster, "vm")
    with Feed(cluster, postgres, "--table", "vm") as first:
        assert next(vms) == ({A, B}, set())
        with Feed(cluster, postgres, "--table", "vm", "--slot", "other") as second:
            second.await_log("following Postgres")
            postgres.sql("DELETE FROM vm WHERE id = 1")
            assert "another process is writing to this source" in first.error()
            assert next(vms) == (set(), {A})


def test_a_bad_row_or_a_changed_table_stops_the_feed_until_the_operator_says_how_to_go_on(cluster, postgres):
    def error(*flags):
        with Feed(cluster, postgres, *flags) as feed:
            return feed.error()

    postgres.sql(VMS + "CREATE TABLE t (aid int, abalance int PRIMARY KEY)")
    assert "there is no table account" in error()
    assert 'the source needs `keys.account = ["abalance"]`' in error("--table", "account=t")
    with Feed(cluster, SimpleNamespace(url=postgres.url, environment={"PGPASSWORD": "wrong"}), "--table", "vm") as feed:
        assert "password authentication failed" in feed.error()
    vms = diffs(cluster, "vm")
    with Feed(cluster, postgres, "--table", "vm") as feed:
        assert next(vms) == ({A, B}, set())
        postgres.sql("DELETE FROM vm WHERE id = 2")
        postgres.sql("DELETE FROM vm; INSERT INTO vm VALUES (3, 0, 'c', NULL, true)")
        assert "the row of public.vm with id = 3: column `note` is NULL" in feed.error()
    assert next(vms) == (set(), {B})
    assert "column `note` is NULL" in error("--table", "vm")

    with Feed(cluster, postgres, "--table", "vm", "--null", "vm.note=none", "--skip-bad-rows") as feed:
        assert next(vms) == ({(3, "c", "none", 1)}, {A})
        postgres.sql("UPDATE vm SET name = NULL; INSERT INTO vm VALUES (1, 0, 'a', '', true)")
        assert next(vms) == ({A}, {(3, "c", "none", 1)})
        postgres.sql("DELETE FROM vm WHERE id = 3; ALTER TABLE vm ALTER up TYPE int USING 5; UPDATE vm SET unused = 1")
        assert "table public.vm has changed, at column `up`" in feed.error()
    assert "table public.vm has changed since the snapshot" in error("--table", "vm")
    with Feed(cluster, postgres, "--table", "vm", "--resnapshot"):
        assert next(vms) == ({(*A[:3], 5)}, {A})
