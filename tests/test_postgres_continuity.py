"""A Postgres feed goes on only where it can show that the source continues the tables, and harms no database."""

import copy
import select
import signal
import socket
import socketserver
import subprocess
import threading
from contextlib import ExitStack, suppress

import pytest
from cluster import BINARY, Cluster, wait_for
from postgres import PASSWORD, Feed, tool

RELATIONS = ["note", "route", "firewall"]
BOTH = ["--table", "route", "--table", "firewall"]
TABLES = """CREATE TABLE route (id int PRIMARY KEY, vm text); CREATE TABLE firewall (id int PRIMARY KEY, vm text);
            INSERT INTO route VALUES (1, 'A'); INSERT INTO firewall VALUES (1, 'A');"""


def network(relations):
    keys = "".join(f'keys.{name} = ["id"]\n' for name in relations)
    views = "".join(f'views.{name}.from = ["db.{name}"]\n' for name in relations)
    return {
        "db.dl": "".join(f".decl {name}(id: number, vm: symbol)\n" for name in relations),
        "network.toml": f'{views}[sources.db]\nschema = "db.dl"\n{keys}',
    }


@pytest.fixture
def cluster(tmp_path, port, request):
    with Cluster.of(network(RELATIONS), tmp_path, port, *getattr(request, "param", [])) as cluster:
        cluster.operator = cluster.token("operator")
        yield cluster


def rows(cluster, relation):
    """Those at the latest cut, as Postgres would print them. `None` if the cluster cannot say now."""
    answer = cluster.request("GET", f"/v1/relations/db/{relation}", cluster.operator)
    return {(str(id), vm) for id, vm in answer.json()["rows"]} if answer.is_success else None


def await_tables(cluster, postgres, feed, names=("route", "firewall")):
    """Waits until the relations are the tables."""
    for name in names:
        table = set(postgres.sql(f"SELECT id, vm FROM {name}"))
        wait_for(lambda: feed.process.poll() is not None or rows(cluster, name) == table)  # noqa: B023
    assert feed.process.poll() is None


def back_up(cluster):
    cluster.run("backup", "saved", check=True)
    return "saved"


@pytest.mark.parametrize("later", ["INSERT INTO route VALUES (3, 'C')", "SELECT"], ids=["busy", "idle"])
def test_a_feed_that_runs_through_a_restore_writes_again_what_that_undid(cluster, postgres, later):
    postgres.sql(TABLES)
    with Feed(cluster, postgres, *BOTH) as feed:
        await_tables(cluster, postgres, feed)
        backup = back_up(cluster)
        postgres.sql("UPDATE route SET id = 2")
        await_tables(cluster, postgres, feed)
        cluster.restore(backup)
        postgres.sql(later)
        await_tables(cluster, postgres, feed)


def test_a_feed_is_not_misled_by_another_that_has_come_to_the_same_seq_after_a_restore(cluster, postgres):
    source = cluster.token("source:db")

    def latest():
        return wait_for(lambda: cluster.request("GET", "/v1/sources/db/producers/feed", source).json().get("seq"))

    postgres.sql(TABLES)
    with Feed(cluster, postgres, *BOTH) as feed:
        await_tables(cluster, postgres, feed)
        backup = back_up(cluster)
        postgres.sql("UPDATE route SET id = 2")
        await_tables(cluster, postgres, feed)
        feed.process.send_signal(signal.SIGSTOP)
        seq = latest()
        cluster.restore(backup)
        with cluster.client("source:db") as other:
            write = {"producer": "feed", "seq": seq, "checkpoint": other.latest_write("db", "feed").checkpoint}
        wait_for(lambda: cluster.request("POST", "/v1/sources/db/transactions", source, json=write).is_success)
        postgres.sql("INSERT INTO route VALUES (3, 'C')")
        feed.process.send_signal(signal.SIGCONT)
        # A feed that was stopped within a write takes the other for a rival.
        wait_for(lambda: feed.process.poll() is not None or ("3", "C") in (rows(cluster, "route") or ()))
        assert feed.process.poll() == 1 or wait_for(lambda: rows(cluster, "route")) == {("2", "A"), ("3", "C")}


def test_a_replacement_fails_if_a_restore_undoes_its_first_parts(cluster):
    (cluster.folder / "note.csv").write_text("".join(f"{id},{'x' * 1000}\n" for id in range(60_000)))
    backup, source = back_up(cluster), cluster.token("source:db")
    command = [BINARY, "write", "db", "--file", "note.csv", "--replace", "--data", cluster.data]
    with subprocess.Popen(command, cwd=cluster.folder, stderr=subprocess.PIPE, text=True) as write:
        try:
            producer = "/v1/sources/db/producers/replace:note"
            wait_for(lambda: cluster.request("GET", producer, source).json().get("position", 0) >= 3)
            write.send_signal(signal.SIGSTOP)
            cluster.restore(backup)
        finally:
            write.send_signal(signal.SIGCONT)
        assert "the source has lost writes" in write.stderr.read()
    assert (write.returncode, rows(cluster, "note")) == (1, set())


def test_rows_go_to_their_own_relation_after_a_revision_has_removed_another(cluster, postgres):
    postgres.sql(TABLES)
    with Feed(cluster, postgres, "--table", "route") as feed:
        await_tables(cluster, postgres, feed, ["route"])
        for name, text in network(RELATIONS[1:]).items():
            (cluster.folder / name).write_text(text)
        cluster.run("apply", "network.toml", check=True)
        postgres.crash()
        postgres.sql("INSERT INTO route VALUES (2, 'B')")
        await_tables(cluster, postgres, feed, ["route"])
        assert rows(cluster, "firewall") == set()


def snapshots(feed):
    return feed.log.read_text().count("taking a snapshot")


def feed_once(cluster, postgres):
    with Feed(cluster, postgres, *BOTH) as feed:
        await_tables(cluster, postgres, feed)


def logged(cluster):
    return cluster.request("GET", "/v1/sources/db/transactions", cluster.operator).text


def test_nothing_of_a_transaction_is_written_after_one_of_its_tables_was_swapped(cluster, postgres):
    postgres.sql(TABLES)
    with Feed(cluster, postgres, *BOTH) as feed:
        await_tables(cluster, postgres, feed)
        postgres.sql("""CREATE TABLE copy (LIKE firewall INCLUDING ALL); DROP TABLE firewall;
                        ALTER TABLE copy RENAME TO firewall;
                        INSERT INTO firewall VALUES (2, 'half'); INSERT INTO route VALUES (2, 'half')""")
        assert "table public.firewall has been replaced" in feed.error()
    assert "half" not in logged(cluster)


def test_a_swap_counts_that_has_committed_but_is_not_yet_visible(cluster, postgres):
    postgres.sql(TABLES + "CREATE TABLE copy (LIKE firewall INCLUDING ALL)")
    with Feed(cluster, postgres, *BOTH) as feed:
        feed.await_log("following Postgres")
        postgres.sql("ALTER SYSTEM SET synchronous_standby_names = absent")
        postgres.stop(signal.SIGINT)
        postgres.start()
        wait_for(lambda: feed.log.read_text().count("following Postgres") == 2)
        swap = "DROP TABLE firewall; ALTER TABLE copy RENAME TO firewall; INSERT INTO route VALUES (2, 'half')"
        with subprocess.Popen([tool("psql"), "-Xqc", swap, postgres.url], env=postgres.environment):
            committed = "FROM pg_stat_activity WHERE wait_event = 'SyncRep'"
            wait_for(lambda: postgres.sql(f"SELECT pid {committed}"))
            try:
                wait_for(lambda: "waiting for a transaction" in feed.log.read_text() or "half" in logged(cluster))
            finally:
                postgres.sql(f"SELECT pg_cancel_backend(pid) {committed}")
        assert "half" not in logged(cluster)
        assert "table public.firewall has been replaced" in feed.error()


def test_a_migration_commits_though_the_feed_counts_as_a_synchronous_standby(cluster, postgres):
    postgres.sql(TABLES)
    with Feed(cluster, postgres, *BOTH) as feed:
        feed.await_log("following Postgres")
        postgres.sql("SELECT pg_create_logical_replication_slot('replica', 'pgoutput')")
        postgres.sql("ALTER SYSTEM SET synchronous_standby_names = '*'")
        postgres.stop(signal.SIGINT)
        postgres.start()
        wait_for(lambda: feed.log.read_text().count("following Postgres") == 2)
        # Of two with the same priority, Postgres takes the one that connected first.
        with postgres.reading("replica"):
            postgres.sql("ALTER TABLE route ALTER vm TYPE text USING lower(vm); INSERT INTO route VALUES (2, 'B')")
            await_tables(cluster, postgres, feed)


CHANGE = "UPDATE route SET id = id + 1"
UNSEEN = {
    "out_of_the_publication": [
        "ALTER PUBLICATION cutwater_db DROP TABLE route",
        CHANGE,
        "ALTER PUBLICATION cutwater_db ADD TABLE route",
    ],
    "only_inserts_published": [
        "ALTER PUBLICATION cutwater_db SET (publish = 'insert')",
        CHANGE,
        "ALTER PUBLICATION cutwater_db SET (publish = 'insert, update, delete, truncate')",
    ],
    "publication_made_anew": [
        "DROP PUBLICATION cutwater_db",
        CHANGE,
        "CREATE PUBLICATION cutwater_db FOR TABLE route, firewall",
    ],
    "without_a_key": [
        "ALTER TABLE route REPLICA IDENTITY FULL, DROP CONSTRAINT route_pkey",
        "INSERT INTO route SELECT id, 'twin' FROM route; DELETE FROM route WHERE vm <> 'twin'",
        "ALTER TABLE route ADD PRIMARY KEY (id)",
    ],
    "rewritten": ["ALTER TABLE route ALTER vm TYPE text USING upper(vm)"],
    "label_renamed": ["ALTER TYPE zone RENAME VALUE 'dmz' TO 'edge'"],
    "unlogged": [
        "DROP PUBLICATION cutwater_db; CREATE PUBLICATION cutwater_db FOR ALL TABLES",
        None,
        "ALTER TABLE route SET UNLOGGED",
        CHANGE,
        "ALTER TABLE route SET LOGGED",
    ],
}


@pytest.mark.parametrize("steps", UNSEEN.values(), ids=UNSEEN)
def test_a_change_that_the_stream_does_not_show_leads_to_a_snapshot(cluster, postgres, steps):
    postgres.sql("""CREATE TYPE zone AS ENUM ('dmz'); CREATE DOMAIN zones AS zone[];
                    CREATE TABLE route (id int PRIMARY KEY, vm text); INSERT INTO route VALUES (1, 'a');
                    CREATE TABLE firewall (id int PRIMARY KEY, vm zones); INSERT INTO firewall VALUES (1, '{dmz}')""")
    feed_once(cluster, postgres)
    for step in steps:
        if step:
            postgres.sql(step)
        else:
            with Feed(cluster, postgres, *BOTH, "--resnapshot") as feed:
                feed.await_log("following Postgres")
    postgres.sql("INSERT INTO route VALUES (0, 'later')")
    feed_once(cluster, postgres)


def test_a_running_feed_notices_a_rewrite_and_takes_no_snapshot_for_maintenance_or_a_restart(cluster, postgres):
    postgres.sql(TABLES)
    with Feed(cluster, postgres, *BOTH) as feed:
        await_tables(cluster, postgres, feed)
        for step in [
            "TRUNCATE route; INSERT INTO route VALUES (1, 'B')",
            "VACUUM FULL route",
            "CLUSTER route USING route_pkey",
            "REINDEX TABLE CONCURRENTLY route",
            "VACUUM (FULL, FREEZE, ANALYZE) pg_attribute, pg_type, pg_publication_rel",
            "CREATE INDEX ON route (vm); GRANT SELECT ON route TO PUBLIC",
            "CREATE TABLE other (); ALTER PUBLICATION cutwater_db ADD TABLE other",
            "BEGIN; ALTER TABLE route ALTER vm TYPE text USING 'x'; ROLLBACK",
        ]:
            postgres.sql(step)
            postgres.sql(CHANGE)
            await_tables(cluster, postgres, feed)
        postgres.crash()
        postgres.sql(CHANGE)
        await_tables(cluster, postgres, feed)
        assert snapshots(feed) == 1
        postgres.sql("ALTER TABLE route ALTER vm TYPE text USING lower(vm)")
        await_tables(cluster, postgres, feed)


LARGE = "INSERT INTO firewall SELECT n, repeat('x', 100000) FROM generate_series(2, 60) n"
BAD = "INSERT INTO firewall VALUES (0, NULL)"


@pytest.mark.parametrize("is_snapshot", [False, True], ids=["transaction", "snapshot"])
def test_a_feed_does_not_end_a_hold_without_a_relation_that_has_parts(cluster, postgres, is_snapshot):
    postgres.sql(TABLES)
    feed_once(cluster, postgres)
    postgres.sql(f"{LARGE}; {BAD}")
    with Feed(cluster, postgres, *BOTH, *["--resnapshot"] * is_snapshot) as feed:
        assert "column `vm` is NULL" in feed.error()
    postgres.sql(CHANGE)
    with Feed(cluster, postgres, "--table", "route", "--resnapshot") as feed:
        assert "the relation `firewall` has part of a transaction" in feed.error()
    assert rows(cluster, "firewall") == {("1", "A")}

    cluster.run("write", "db", "--file", "-", "--relation", "firewall", "--replace", input="7,kept\n", check=True)
    with Feed(cluster, postgres, "--table", "route", "--resnapshot") as feed:
        await_tables(cluster, postgres, feed, ["route"])
    assert rows(cluster, "firewall") == {("7", "kept")}


@pytest.mark.parametrize("undone", [CHANGE, f"{LARGE}; {BAD}"], ids=["written", "held"])
def test_a_postgres_that_is_put_back_from_a_copy_leads_to_a_snapshot(cluster, postgres, undone):
    postgres.sql(TABLES)
    feed_once(cluster, postgres)
    postgres.copy("data", "copy")
    postgres.sql(undone)
    if undone == CHANGE:
        feed_once(cluster, postgres)
    else:
        with Feed(cluster, postgres, *BOTH) as feed:
            feed.error()
    postgres.copy("copy", "data")
    postgres.sql("CREATE TABLE other AS SELECT generate_series(1, 100000)")
    postgres.sql("INSERT INTO route VALUES (0, 'later')")
    feed_once(cluster, postgres)


def test_a_feed_waits_until_a_postgres_in_recovery_is_promoted(cluster, postgres):
    postgres.sql(TABLES)
    with Feed(cluster, postgres, *BOTH) as feed:
        feed.await_log("following Postgres")
        postgres.stop(signal.SIGINT)
        postgres.as_owner("touch", "data/standby.signal")
        postgres.start()
        feed.await_log("Postgres is in recovery")
        postgres.sql("SELECT pg_promote(wait_seconds => 180)")
        postgres.sql(CHANGE)
        await_tables(cluster, postgres, feed)


def test_a_checkpoint_of_version_0_2_leads_to_a_snapshot(cluster, postgres):
    postgres.sql(TABLES)
    feed_once(cluster, postgres)
    source = cluster.token("source:db")
    latest = cluster.request("GET", "/v1/sources/db/producers/feed", source).json()
    checkpoint = " ".join(word for word in latest["checkpoint"].split() if "=" not in word)
    write = {"producer": "feed", "seq": latest["seq"] + 9, "checkpoint": checkpoint, "clear": ["route"]}
    cluster.request("POST", "/v1/sources/db/transactions", source, json=write).raise_for_status()
    wait_for(lambda: rows(cluster, "route") == set())
    feed_once(cluster, postgres)


def test_a_text_in_a_key_of_numbers_must_be_the_integers_own(cluster, postgres):
    postgres.sql("""CREATE TABLE route (id text PRIMARY KEY, vm text); INSERT INTO route VALUES ('7', 'A');
                    CREATE TABLE firewall (id char(5) PRIMARY KEY, vm text); INSERT INTO firewall VALUES ('7', 'A')""")
    with Feed(cluster, postgres, *BOTH) as feed:
        wait_for(lambda: rows(cluster, "firewall") == {("7", "A")})
        postgres.sql("INSERT INTO route VALUES ('007', 'typo')")
        assert 'in a key, "007" must be written as 7' in feed.error()
    postgres.sql("DELETE FROM route WHERE id = '007'; INSERT INTO route VALUES ('8', 'B')")
    with Feed(cluster, postgres, *BOTH, "--skip-bad-rows") as feed:
        await_tables(cluster, postgres, feed, ["route"])


def test_a_key_with_a_generated_column_is_refused_as_the_rest_of_it_is_not_unique(cluster, postgres):
    postgres.sql("""CREATE TABLE route (id int, vm text, low text GENERATED ALWAYS AS (lower(vm)) STORED);
                    ALTER TABLE route ADD PRIMARY KEY (id, low); INSERT INTO route VALUES (1, 'A'), (1, 'B')""")
    with Feed(cluster, postgres, "--table", "route") as feed:
        feed.await_log("the key of public.route has the generated column `low`")
    postgres.sql("""DELETE FROM route WHERE vm = 'B'; CREATE UNIQUE INDEX by_id ON route (id);
                    ALTER TABLE route REPLICA IDENTITY USING INDEX by_id""")
    with Feed(cluster, postgres, "--table", "route") as feed:
        await_tables(cluster, postgres, feed, ["route"])


def test_no_function_of_another_user_is_run(cluster, postgres):
    postgres.sql(f"""CREATE SCHEMA app; SET search_path = app; {TABLES}
        ALTER DATABASE postgres SET search_path = app, pg_catalog;
        CREATE FUNCTION trap() RETURNS text LANGUAGE plpgsql AS 'BEGIN RAISE ''trapped''; END';
        CREATE FUNCTION format(text, name, name) RETURNS text RETURN trap();
        CREATE FUNCTION current_setting(text) RETURNS text RETURN trap();
        CREATE FUNCTION to_regclass(text) RETURNS text RETURN trap()""")
    feed_once(cluster, postgres)


TRAPS = {
    "called": "CREATE INDEX route_expr_idx ON route ((id + trap()))",
    "in_a_domain": """CREATE DOMAIN checked AS int CHECK (VALUE >= trap());
                      CREATE INDEX route_expr_idx ON route (((id + 1)::checked))""",
    "in_statistics": "CREATE STATISTICS route_stat ON (id + trap()) FROM route",
    "in_a_superusers_table": """CREATE INDEX route_expr_idx ON route ((id + trap()));
                                RESET ROLE; ALTER TABLE route OWNER TO postgres; GRANT ALL ON route TO app""",
}


@pytest.mark.parametrize("trap", TRAPS.values(), ids=TRAPS)
def test_a_table_is_read_without_running_its_owners_functions(cluster, postgres, trap):
    postgres.sql(f"""CREATE ROLE app; GRANT CREATE ON SCHEMA public TO app;
        CREATE ROLE feed LOGIN REPLICATION PASSWORD '{PASSWORD}'; SET ROLE app; {TABLES}
        CREATE FUNCTION trap() RETURNS int IMMUTABLE LANGUAGE plpgsql
        AS 'BEGIN ASSERT current_user = ''app'', ''trapped''; RETURN 1; END';
        GRANT SELECT ON route, firewall TO feed; {trap}""")
    for user in ["postgres", "feed"]:
        with Feed(cluster, postgres, *BOTH, "--resnapshot") as feed:
            feed.await_log("the snapshot is written")
        postgres.url = postgres.url.replace(f"{user}@", "feed@")
    wait_for(lambda: rows(cluster, "route") == {("1", "A")})


def test_a_snapshot_has_each_text_as_it_is(cluster, postgres):
    texts = ["".join(map(chr, range(1, 128))), "", "\\N", "\\.", "\\", "é\t\\t"]
    values = ", ".join(f"({id}, convert_from('\\x{text.encode().hex()}', 'UTF8'))" for id, text in enumerate(texts, 2))
    postgres.sql(f"{TABLES} INSERT INTO route VALUES (0, NULL), {values}")
    with Feed(cluster, postgres, *BOTH, "--null", "route.vm=none"):
        assert wait_for(lambda: rows(cluster, "route")) == {
            (str(id), vm) for id, vm in enumerate(["none", "A", *texts])
        }


def test_row_security_stops_a_snapshot_before_it_holds_the_source(cluster, postgres):
    postgres.sql(f"""{TABLES} {LARGE}; CREATE PUBLICATION cutwater_db FOR TABLE route, firewall;
        CREATE ROLE feed LOGIN REPLICATION PASSWORD '{PASSWORD}'; GRANT SELECT ON route, firewall TO feed;
        ALTER TABLE firewall ENABLE ROW LEVEL SECURITY""")
    postgres.url = postgres.url.replace("postgres@", "feed@")
    with Feed(cluster, postgres, *BOTH) as feed:
        assert "row-level security" in feed.error()
        assert "has read" not in feed.log.read_text()


@pytest.mark.parametrize(
    "mode, is_trusted, outcome",
    [
        ("verify-full", True, "does not match host name"),
        ("verify-ca", True, "the snapshot is written"),
        ("verify-ca", False, "certificate verify failed"),
        ("require", True, "the snapshot is written"),
        ("require", False, "certificate verify failed"),
    ],
)
def test_the_connection_that_reads_the_tables_checks_the_certificate_too(cluster, postgres, mode, is_trusted, outcome):
    postgres.sql(TABLES)
    roots = postgres.folder / "roots.crt"
    roots.write_text((postgres.data / "server.crt").read_text())
    postgres.url = f"host=localhost port={postgres.port} user=postgres sslmode=require"
    checking = copy.copy(postgres)
    checking.url += f" sslmode={mode} sslrootcert='{roots}'"
    with ExitStack() as stack:
        # The other connections are made first, and the publication then waits for this lock.
        with postgres.transaction("LOCK route IN SHARE MODE"):
            feed = stack.enter_context(Feed(cluster, checking, *BOTH))
            wait_for(lambda: postgres.sql("SELECT 1 FROM pg_locks WHERE NOT granted"))
            postgres.certify("another")
            if is_trusted:
                roots.write_text((postgres.data / "server.crt").read_text())
            postgres.process.send_signal(signal.SIGHUP)
            wait_for(lambda: postgres.is_known_as("another"))
        feed.await_log(outcome)
        assert ("has read" in feed.log.read_text()) == (outcome == "the snapshot is written")


def test_tls_that_is_only_required_needs_no_root_certificate(cluster, postgres):
    postgres.sql(TABLES)
    postgres.url = f"host=localhost port={postgres.port} user=postgres sslmode=require"
    feed_once(cluster, postgres)


def test_a_feed_goes_on_if_postgres_reloads_its_settings_while_the_slot_is_made(cluster, postgres):
    postgres.sql(TABLES)
    with ExitStack() as stack:
        with postgres.transaction(CHANGE):
            feed = stack.enter_context(Feed(cluster, postgres, *BOTH))
            wait_for(lambda: postgres.sql("SELECT 1 FROM pg_locks WHERE NOT granted"))
            postgres.sql("ALTER SYSTEM SET work_mem = '5MB'")
            postgres.process.send_signal(signal.SIGHUP)
            wait_for(lambda: postgres.sql("SHOW work_mem") == [("5MB",)])
        await_tables(cluster, postgres, feed)


def test_a_byte_that_is_not_utf_8_is_a_bad_row(cluster, postgres):
    postgres.sql("CREATE DATABASE legacy ENCODING 'SQL_ASCII' LOCALE 'C' TEMPLATE template0")
    postgres.url = postgres.url.replace("/postgres?", "/legacy?")
    postgres.sql(TABLES + r"INSERT INTO route VALUES (2, E'caf\xe9')")
    with Feed(cluster, postgres, *BOTH) as feed:
        assert "the row of public.route with id = 2: column `vm`: this is not UTF-8" in feed.error()


def test_a_change_that_cannot_be_read_stops_the_feed_and_a_snapshot_passes_it(cluster, postgres):
    # Postgres can store a value of this type, but fails to print it.
    postgres.sql(
        "CREATE TYPE odd;"
        "CREATE FUNCTION odd_in(cstring) RETURNS odd AS 'int4in' LANGUAGE internal IMMUTABLE STRICT;"
        "CREATE FUNCTION odd_out(odd) RETURNS cstring AS 'enum_out' LANGUAGE internal IMMUTABLE STRICT;"
        "CREATE TYPE odd (INPUT = odd_in, OUTPUT = odd_out, LIKE = int)"
    )
    postgres.sql(TABLES + "ALTER TABLE route ADD content bytea, ADD note odd")
    with Feed(cluster, postgres, *BOTH) as feed:
        await_tables(cluster, postgres, feed)
        postgres.sql("INSERT INTO route VALUES (2, 'large', repeat('x', 70000000)::bytea)")
        await_tables(cluster, postgres, feed)
        postgres.sql("INSERT INTO route VALUES (3, 'odd', '', '1')")
        assert "the next change cannot be read" in feed.error()
    with Feed(cluster, postgres, *BOTH, "--resnapshot") as feed:
        await_tables(cluster, postgres, feed)


class Cutter(socketserver.BaseRequestHandler):
    """A proxy of Postgres that ends a connection once it has carried a megabyte."""

    def handle(self):
        with socket.create_connection(("localhost", self.server.postgres_port)) as postgres, suppress(OSError):
            peers, carried = {postgres: self.request, self.request: postgres}, 0
            while carried < 1 << 20:
                ready = select.select(peers, [], [])[0][0]
                if not (data := ready.recv(1 << 16)):
                    return
                peers[ready].sendall(data)
                carried += len(data)


def test_a_feed_stops_once_eight_snapshots_in_a_row_were_broken_off(cluster, postgres):
    postgres.sql(TABLES + LARGE)
    with socketserver.ThreadingTCPServer(("localhost", 0), Cutter) as proxy:
        proxy.postgres_port = postgres.port
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        postgres.url = postgres.url.replace(f":{postgres.port}/", f":{proxy.server_address[1]}/")
        with Feed(cluster, postgres, *BOTH) as feed:
            assert "8 snapshots in a row have been broken off" in feed.error()
            assert snapshots(feed) == 8
        proxy.shutdown()


def test_a_feed_waits_without_writing_while_another_program_reads_its_slot(cluster, postgres):
    postgres.sql(TABLES)
    feed_once(cluster, postgres)
    wait_for(lambda: not postgres.sql("SELECT 1 FROM pg_replication_slots WHERE active"))
    with ExitStack() as stack:
        with postgres.reading("cutwater_db"):
            feed = stack.enter_context(Feed(cluster, postgres, *BOTH))
            feed.await_log("waiting for a process that reads the replication slot")
            postgres.sql(CHANGE)
        await_tables(cluster, postgres, feed)


def test_a_standby_holds_up_no_index(cluster, postgres):
    postgres.sql(TABLES)
    with Feed(cluster, postgres, *BOTH) as feed:
        await_tables(cluster, postgres, feed)
        with Feed(cluster, postgres, *BOTH) as standby:
            standby.await_log("standing by")
            postgres.sql("CREATE INDEX CONCURRENTLY ON route (vm)")
