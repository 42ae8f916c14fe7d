"""Two instances of each sink, against a real Postgres and the example's receiver."""

import json
import os
import random
import signal
import sqlite3
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from subprocess import CalledProcessError

from harness import PORT, ROOT, Cluster, Postgres, eventually, wait_for
from harness.command import Command, start
from harness.faults import filter_packets
from harness.steps import await_floor, run

FILES = {
    "network.toml": "sources.s.schema = 's.dl'\nviews.e = { from = 's.e', public = true }",
    "s.dl": ".decl e(vm: symbol, port: number)",
}
QUERIES = {
    "alarms": ".decl a(vm: symbol, port: number) .output a a(vm, port) :- e(vm, port).",
    "low": ".decl a(vm: symbol, port: number) .output a a(vm, port) :- e(vm, port), port < 2.",
    "User.x-1": ".decl a(select: symbol, r: number) .output a a(vm, 1) :- e(vm, _).",
    "any": ".decl a() .output a a() :- e(_, 0).",
}
TEXTS = ["'); DROP TABLE alarms; --", "\\N", "\\.", "a\tb\nc\r", '"{}"', "", "NULL", "Zoë 😀", "007"]
RECEIVER = f"http://127.0.0.1:{PORT + 91}"
LEASE = "2s"


def subscribe(cluster, name, *queries):
    for query in queries:
        if query in QUERIES:
            cluster.ok("operator", "PUT", f"/v1/queries/{query}", QUERIES[query])
    eventually(lambda: cluster.cli("subscription", "set", name, *queries).returncode == 0)


def sink(cluster, kind, name, *flags):
    token = run(cluster, "token", "operator", "--subscription", name).strip()
    return start(cluster, "sink", kind, name, *flags, "--lease", LEASE, "--log", "info", CUTWATER_TOKEN=token)


def receiver(cluster):
    words = ROOT / "examples/quarantine/firewall.py", cluster.folder / "firewall.db", "--port", PORT + 91
    return Command(sys.executable, *words, "--key-file", cluster.folder / "secret", environment=os.environ)


def received(cluster):
    """The receiver's actions, as (cut, is an insert, row)."""
    with closing(sqlite3.connect(cluster.folder / "firewall.db", timeout=60)) as db, suppress(sqlite3.OperationalError):
        actions = db.execute("SELECT cut, action, vm, port FROM actions ORDER BY id")
        return [(cut, action == "quarantine", (vm, port)) for cut, action, vm, port in actions]
    return []


def select(postgres, expression):
    """Its value, or None while Postgres is down or lacks a table."""
    with suppress(CalledProcessError):
        return json.loads(postgres.sql(f"SELECT jsonb_build_array(({expression}))")[0][0])[0]


def table(postgres, name="alarms", columns="vm, port"):
    return sorted(map(tuple, select(postgres, f"SELECT jsonb_agg(jsonb_build_array({columns})) FROM {name}") or []))


def logged(postgres, query="alarms"):
    rows = table(postgres, f"changes WHERE query = '{query}'", "id, cut, change, row")
    return [(cut, change == "insert", (row["vm"], row["port"])) for _, cut, change, row in rows]


def test_each_diff_takes_effect_once_while_sinks_nodes_and_targets_fail():
    seed = int(os.environ.get("SEED", random.getrandbits(32)))
    print(f"SEED={seed}")
    with Cluster(FILES) as cluster, Postgres() as postgres, ThreadPoolExecutor() as threads:
        flags = {
            "postgres": ["--database", postgres.url, "--changes", "changes"],
            "http": ["--to", RECEIVER, "--key-file", cluster.folder / "secret"],
        }
        for kind in flags:
            subscribe(cluster, kind, "alarms", "low")
        firewall = receiver(cluster)
        sinks = {kind: [sink(cluster, kind, kind, *flags[kind]) for _ in range(2)] for kind in flags}
        states, enough = [set()], threading.Event()

        def write():
            """The row `at` says to which position each state belongs."""
            chance = random.Random(seed)
            while not enough.wait(0.05):
                size = 1500 if len(states) % 50 == 0 else 5
                flipped = {(f"vm-{chance.randrange(size * 2)}", chance.randrange(4)) for _ in range(size)}
                state = {row for row in states[-1] ^ flipped if row[0] != "at"} | {("at", len(states))}
                change = {"insert": {"e": list(state - states[-1])}, "delete": {"e": list(states[-1] - state)}}
                states.append(state)
                body = {"producer": "p", "seq": len(states), **change}
                # It must not wait for a gateway that is paused.
                written = cluster.ok("source:s", "POST", "/v1/sources/s/transactions", body, timeout=2)
                assert written["position"] == len(states) - 1

        def check():
            """One statement sees both tables and the cursor at one moment."""
            rows = "(SELECT coalesce(jsonb_agg(jsonb_build_array(vm, port)), '[]') FROM {})".format
            checked = 0
            while not enough.wait(0.2):
                if seen := select(
                    postgres,
                    f"SELECT jsonb_build_array(positions->'s', {rows('alarms')}, {rows('low')}) FROM cutwater_sinks",
                ):
                    state, checked = sorted(map(list, states[seen[0]])), checked + 1
                    assert [*map(sorted, seen[1:])] == [state, [row for row in state if row[1] < 2]]
            return checked

        def await_both(goal=None):
            row = ("at", goal or len(states))
            in_postgres = f"SELECT port >= {row[1]} FROM alarms WHERE vm = 'at'"
            said = lambda: [it.said()[-1500:] for both in sinks.values() for it in both]  # noqa: E731
            assert wait_for(lambda: select(postgres, in_postgres)), said()
            assert wait_for(lambda: any(it[2][0] == "at" and it[2] >= row for it in received(cluster)), pause=0.3), (
                said()
            )

        writer, checker = threads.submit(write), threads.submit(check)
        try:
            await_both()
            for index in 0, 1:
                for both in sinks.values():
                    both[index].signal(signal.SIGSTOP)
                await_both()
                for both in sinks.values():
                    both[index].signal(signal.SIGCONT)
            for index, nodes in enumerate([("gateway-0", "log-0"), ("gateway-1", cluster.nodes("query")[0]["name"])]):
                for kind, both in sinks.items():
                    assert not both[index].has_ended(), both[index].said()
                    both[index].signal(signal.SIGKILL)
                    both[index] = sink(cluster, kind, kind, *flags[kind])
                for node in nodes:
                    cluster.signal(node)
                await_both()
            cluster.signal("gateway-0", signal.SIGSTOP)
            await_both()
            cluster.signal("gateway-0", signal.SIGCONT)

            backends = [
                pid for (pid,) in postgres.sql("SELECT pid FROM pg_stat_activity WHERE application_name = 'cutwater'")
            ]
            for number in signal.SIGSTOP, signal.SIGCONT:
                for pid in [*backends, firewall.process.pid]:
                    with suppress(ProcessLookupError):
                        os.kill(pid, number)
                eventually(lambda goal=len(states) + 20: len(states) > goal)  # noqa: B008
            postgres.stop(signal.SIGQUIT)
            firewall.signal(signal.SIGKILL)
            eventually(lambda goal=len(states) + 20: len(states) > goal)  # noqa: B008
            postgres.start()
            receiver(cluster)
            await_both()
        finally:
            enough.set()
        writer.result()
        assert checker.result() > 3
        await_both(len(states) - 1)
        for changes in logged(postgres), received(cluster):
            rows = set()
            for (cut, is_insert, row), following in zip(changes, [*changes[1:], (sys.maxsize,)], strict=True):
                assert (row not in rows) == is_insert and cut <= following[0]
                rows ^= {row}
                assert cut == following[0] or rows == states[next(port for vm, port in rows if vm == "at")]
            assert rows == states[-1]
        assert not any("taking a snapshot" in it.said() or it.has_ended() for both in sinks.values() for it in both)


def test_a_standby_ends_the_transaction_in_which_a_sink_was_paused():
    with Cluster(FILES) as cluster, Postgres() as postgres:
        subscribe(cluster, "s", "alarms")
        postgres.sql("""CREATE TABLE gate AS SELECT; CREATE FUNCTION pass() RETURNS int LANGUAGE plpgsql AS
            'BEGIN WHILE EXISTS (SELECT FROM public.gate) LOOP PERFORM pg_sleep(0.05); END LOOP; RETURN 1; END';
            CREATE TABLE alarms (vm text, port bigint, mine int DEFAULT pass())""")
        paused = sink(cluster, "postgres", "s", "--database", postgres.url)
        cluster.write("s", insert={"e": [["a", 1]]})
        eventually(lambda: postgres.sql("SELECT 1 FROM pg_stat_activity WHERE wait_event = 'PgSleep'"))
        paused.signal(signal.SIGSTOP)
        postgres.sql("DELETE FROM gate")
        standby = sink(cluster, "postgres", "s", "--database", postgres.url)
        assert wait_for(lambda: table(postgres) == [("a", 1)]), standby.said()

        # As after a failover of Postgres that has lost a commit.
        postgres.sql("CREATE TABLE earlier AS TABLE cutwater_sinks")
        cluster.write("s", insert={"e": [["b", 2]]})
        eventually(lambda: len(table(postgres)) == 2)
        postgres.sql(
            "DELETE FROM cutwater_sinks; INSERT INTO cutwater_sinks TABLE earlier; DELETE FROM alarms WHERE vm = 'b'"
        )
        assert wait_for(lambda: table(postgres) == [("a", 1), ("b", 2)]), standby.said()


def test_a_sink_that_is_cut_off_from_postgres_alone_gives_its_lease_up():
    with Cluster(FILES) as cluster, Postgres("listen_addresses=127.0.0.1,127.0.0.2") as postgres:
        subscribe(cluster, "s", "alarms")
        sink(cluster, "postgres", "s", "--database", postgres.url.replace("127.0.0.1", "127.0.0.2"))
        eventually(lambda: select(postgres, "SELECT cut FROM cutwater_sinks"))
        standby = sink(cluster, "postgres", "s", "--database", postgres.url)
        filter_packets("ip daddr 127.0.0.2 drop")
        cluster.write("s", insert={"e": [["a", 1]]})
        assert wait_for(lambda: table(postgres) == [("a", 1)], 25), standby.said()


def test_tables_follow_the_queries_with_any_text_and_only_differences_are_written():
    with Cluster(FILES, "--retention", "5s") as cluster, Postgres() as postgres:
        subscribe(cluster, "s", "alarms", "User.x-1", "any")
        flags = "--database", postgres.url, "--changes", "changes", "--table", "low=alarms"
        running = sink(cluster, "postgres", "s", *flags)
        rows = sorted([*((text, n) for n, text in enumerate(TEXTS)), (os.urandom(50_000).hex(), -(2**63))])
        cluster.write("s", insert={"e": [*rows, ["\0", 2**63 - 1], ["\uffff0", 2**63 - 1]]})
        escaped = [("\uffff0", 2**63 - 1), ("\uffff\uffff0", 2**63 - 1)]
        assert wait_for(lambda: table(postgres) == sorted(rows + escaped)), running.said()
        assert len(table(postgres, '"User.x-1"', '"select"')) == len(rows) + 2 and table(postgres, '"any"', "") == [()]
        cluster.write("s", clear=["e"], insert={"e": [["a", 1], ["b", 2]]})
        assert wait_for(lambda: table(postgres) == [("a", 1), ("b", 2)]), running.said()
        assert table(postgres, '"any"', "") == [] and "snapshot" not in running.said()
        assert {row for _, _, row in logged(postgres)} >= set(rows)

        subscribe(cluster, "s", "low")
        assert wait_for(lambda: table(postgres) == [("a", 1)]), running.said()
        of_low = "changes WHERE query = 'low'", "id, change, row->>'vm', row->'port'"
        gap = ("gap", None, None), ("gap_end", None, None)
        assert [it[1:] for it in table(postgres, *of_low)] == [*gap, ("insert", "a", 1)]
        assert table(postgres, '"User.x-1"', '"select"') == []
        running.signal(signal.SIGTERM)
        assert running.process.wait(60) == 0

        run(cluster, "subscription", "remove", "s")
        cluster.write("s", insert={"e": [["c", 0]]})
        subscribe(cluster, "s", "low", "--hold-above", "100")
        await_floor(cluster)
        assert "subscription resnapshot s" in cluster.cli("sink", "postgres", "s", *flags).stderr
        run(cluster, "subscription", "resnapshot", "s")
        running = sink(cluster, "postgres", "s", *flags)
        assert wait_for(lambda: table(postgres) == [("a", 1), ("c", 0)]), running.said()
        assert [it[1:] for it in table(postgres, *of_low)] == [*gap, ("insert", "a", 1), *gap, ("insert", "c", 0)]


def test_large_diffs_and_then_small_ones_read_no_more_rows_than_they_delete():
    with Cluster(FILES) as cluster, Postgres() as postgres:
        subscribe(cluster, "s", "alarms")
        running = sink(cluster, "postgres", "s", "--database", postgres.url, "--changes", "changes")
        rows = [[f"vm-{n}", n] for n in range(40_000)]
        for change, left in (
            ({"insert": rows}, 40_000),
            ({"delete": rows[:1]}, 39_999),
            ({"delete": rows[:30_000]}, 10_000),
        ):
            cluster.write("s", **{sign: {"e": some} for sign, some in change.items()})
            assert wait_for(lambda left=left: select(postgres, "SELECT count(*) FROM changes") == 80_000 - left), (
                running.said()
            )
        running.signal(signal.SIGTERM)
        statistics = (
            "SELECT seq_tup_read + idx_tup_fetch FROM pg_stat_user_tables WHERE relname = 'alarms' AND n_tup_del > 1"
        )
        assert eventually(lambda: select(postgres, statistics)) < 40_000
        assert table(postgres) == sorted(map(tuple, rows[30_000:]))


def test_a_mistake_gets_a_clear_error_and_moves_no_cursor():
    with Cluster(FILES) as cluster, Postgres() as postgres:
        subscribe(cluster, "s", "alarms")
        postgres.sql("CREATE TABLE mine AS SELECT text 'x' vm, 1::bigint port; CREATE TABLE other (vm text, port text)")
        receiver(cluster)
        database = "--database", postgres.url
        for words, expected in [
            (("postgres", "none", *database), "no subscription"),
            (("postgres", "s", "--database", postgres.url + "x"), '"postgresx" does not exist'),
            (("postgres", "s", *database, "--schema", "none"), '"none" does not exist'),
            (("postgres", "s", *database, "--table", "alarms=mine"), "has rows that this sink did not write"),
            (("postgres", "s", *database, "--table", "alarms=other"), 'no column "port" of the type bigint'),
            (("postgres", "s", *database, "--table", "alarms=cutwater_sinks"), "for something else"),
            (("postgres", "s", *database, "--table", "alarms=" + "x" * 64), "63 bytes"),
            (("postgres", "s", *database, "--changes", "other"), "table of changes"),
            (("postgres", "s", *database, "--lease", "1ms"), "from `1s` to `1h`"),
            (("http", "s", "--to", "ftp://127.0.0.1"), "http://"),
            (("http", "s", "--to", RECEIVER), "401"),
        ]:
            done = cluster.cli("sink", *words)
            assert done.returncode == 1 and expected in done.stderr, (words, done.stderr)
        assert cluster.ok("operator", "GET", "/v1/subscriptions/s")["acked"] is None
        assert postgres.sql("TABLE cutwater_sinks") == [] and table(postgres, "mine") == [("x", 1)]
