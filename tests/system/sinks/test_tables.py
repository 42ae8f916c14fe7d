"""The Postgres sink works with tables as people have them, and refuses at once one that it cannot keep right."""

import signal

import pytest
from harness import PORT, Postgres, eventually
from harness.command import start
from harness.sinks import ALARMS, LOW, await_rows, error_of, order_snapshot, start_sink, stop, subscribe

TABLE = "CREATE TABLE alarms (vm text, port bigint)"
KEYED = "CREATE TABLE alarms (vm text PRIMARY KEY, port bigint)"
PARTITIONS = """ PARTITION BY HASH (vm);
    CREATE TABLE even PARTITION OF alarms FOR VALUES WITH (MODULUS 2, REMAINDER 0);
    CREATE {} TABLE odd PARTITION OF alarms FOR VALUES WITH (MODULUS 2, REMAINDER 1)""".format


def trigger(when, body):
    return f"""CREATE FUNCTION act() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN {body}; END$$;
        CREATE TRIGGER act {when} ON alarms FOR EACH ROW EXECUTE FUNCTION act()"""


def start_as_owner(cluster, postgres, statements, *flags):
    """Starts a sink with an ordinary role, which has run the statements."""
    postgres.sql(f"""CREATE ROLE sink LOGIN; GRANT ALL ON SCHEMA public TO sink; GRANT ALL ON DATABASE postgres TO sink;
        SET ROLE sink; {statements}""")
    return start(cluster, "sink", "postgres", "s", "--database", postgres.url + "?user=sink", *flags)


@pytest.mark.bug(315)
@pytest.mark.parametrize("table", [KEYED, KEYED + PARTITIONS("")], ids=["plain", "partitioned"])
def test_a_key_that_holds_for_every_answer_stops_no_diff(cluster, postgres, table):
    sink = start_as_owner(cluster, postgres, table)
    for count, port in (1, 22), (1, 443), (20_000, 80), (20_000, 8080), (1, 22):
        cluster.write("s", clear=["e"], insert={"e": [[f"vm-{n}", port] for n in range(count)]})
        await_rows(sink, postgres, [(port, count)], "SELECT port, count(*) FROM alarms GROUP BY port")
    assert "snapshot" not in sink.said()


@pytest.mark.bug(315)
def test_a_deferrable_foreign_key_between_two_answers_stops_no_diff(cluster, postgres):
    subscribe(cluster, {"alarms": ALARMS, "vms": ".decl a(vm: symbol) .output a a(vm) :- e(vm, _)."})
    tables = """CREATE TABLE vms (vm text PRIMARY KEY);
        CREATE TABLE alarms (vm text REFERENCES vms DEFERRABLE, port bigint)"""
    sink = start_as_owner(cluster, postgres, tables)
    for rows in [("a", 1)], [("b", 2)], []:
        cluster.write("s", clear=["e"], insert={"e": rows})
        await_rows(sink, postgres, rows)


@pytest.mark.bug(318)
def test_a_trigger_runs_as_in_any_session_of_the_role(cluster, postgres):
    outbox = """CREATE TABLE outbox (vm text); CREATE POLICY all_rows ON outbox USING (true);
        ALTER TABLE outbox ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY"""
    tell = trigger("AFTER INSERT OR DELETE", "INSERT INTO outbox VALUES (coalesce(new.vm, old.vm)); RETURN NULL")
    sink = start_as_owner(cluster, postgres, f"{TABLE}; {outbox}; {tell}")
    for count, sign in enumerate(["insert", "delete"], 1):
        cluster.write("s", **{sign: {"e": [["a", 1]]}})
        await_rows(sink, postgres, [("a",)] * count, "TABLE outbox")


def test_the_sinks_own_statements_use_nothing_from_the_roles_search_path(cluster, postgres):
    """Each function, operator and type of the system has a namesake there, which fails."""
    postgres.sql("""CREATE SCHEMA other; GRANT USAGE ON SCHEMA other TO public; SET check_function_bodies = off;
        DO $$DECLARE it record; BEGIN
        FOR it IN SELECT proname, oidvectortypes(proargtypes) takes, prorettype::regtype gives FROM pg_proc LOOP BEGIN
            EXECUTE format('CREATE FUNCTION other.%I(%s) RETURNS %s LANGUAGE plpgsql AS %L',
                it.proname, it.takes, it.gives, 'BEGIN RAISE division_by_zero; END');
        EXCEPTION WHEN OTHERS THEN END; END LOOP;
        FOR it IN SELECT oprname, oprleft, oprright, proname FROM pg_operator JOIN pg_proc p ON p.oid = oprcode
        LOOP BEGIN
            EXECUTE format('CREATE OPERATOR other.%s (LEFTARG = %s, RIGHTARG = %s, FUNCTION = other.%I)',
                it.oprname, it.oprleft::regtype, it.oprright::regtype, it.proname);
        EXCEPTION WHEN OTHERS THEN END; END LOOP; END$$;
        CREATE TYPE other.text AS ENUM (); CREATE TYPE other.jsonb AS ENUM ();
        CREATE TYPE other.timestamptz AS ENUM ()""")
    path = "ALTER ROLE sink SET search_path = public, other, pg_catalog"
    sink = start_as_owner(cluster, postgres, path, "--changes", "changes")
    for count, harm in (1, "SELECT"), (20_000, "INSERT INTO alarms TABLE alarms"), (2, "DROP TABLE alarms"):
        cluster.write("s", clear=["e"], insert={"e": [[f"vm-{n}", count] for n in range(count)]})
        counts = "SELECT port, count(*) FROM alarms GROUP BY port"
        await_rows(sink, postgres, [(count, count)], counts)
        stop(sink)
        postgres.sql(harm)
        order_snapshot(cluster)
        sink = start(cluster, *sink.process.args[1:8])
        await_rows(sink, postgres, [(count, count)], counts)


UNFIT = {
    "alarms is unlogged": "CREATE UNLOGGED TABLE alarms (vm text, port bigint)",
    "odd is unlogged": TABLE + PARTITIONS("UNLOGGED"),
    "no ordinary table": "CREATE TABLE t (vm text, port bigint); CREATE VIEW alarms AS TABLE t",
    "inherits": f"{TABLE}; CREATE TABLE child () INHERITS (alarms)",
    "row-level security": f"{TABLE}; ALTER TABLE alarms ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY",
    "the rule": f"{TABLE}; CREATE RULE keep AS ON DELETE TO alarms DO INSTEAD NOTHING",
    "generated": "CREATE TABLE alarms (vm text, port bigint GENERATED ALWAYS AS (1) STORED)",
    "collation": """CREATE COLLATION loose (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
        CREATE TABLE alarms (vm text COLLATE loose, port bigint)""",
    "has no default": "CREATE TABLE alarms (vm text, port bigint, note text NOT NULL)",
    "changes its rows": """CREATE TABLE vms (vm text PRIMARY KEY);
        CREATE TABLE alarms (vm text REFERENCES vms ON DELETE CASCADE, port bigint)""",
    "DEFERRABLE": f"{KEYED}; CREATE TABLE notes (vm text REFERENCES alarms)",
    "replica identity": f"{TABLE}; CREATE PUBLICATION everything FOR TABLE alarms",
}


@pytest.mark.bug(309)
def test_a_table_that_cannot_be_kept_equal_is_refused_before_it_has_a_row(cluster, postgres):
    for reason, statements in UNFIT.items():
        assert reason in error_of(start_as_owner(cluster, postgres, statements))
        assert postgres.sql("TABLE cutwater_sinks") == []
        postgres.sql("DROP OWNED BY sink CASCADE; DROP ROLE sink")


@pytest.mark.bug(309)
def test_a_table_that_was_made_unlogged_and_emptied_by_a_crash_is_filled_again(cluster, postgres):
    sink = start_sink(cluster, postgres)
    cluster.write("s", insert={"e": [["a", 1]]})
    await_rows(sink, postgres, [("a", 1)])
    postgres.sql("ALTER TABLE alarms SET UNLOGGED")
    postgres.stop(signal.SIGQUIT)
    postgres.start()
    assert "unlogged" in error_of(sink)
    postgres.sql("ALTER TABLE alarms SET LOGGED")
    await_rows(start_sink(cluster, postgres), postgres, [("a", 1)])


@pytest.mark.bug(365)
@pytest.mark.parametrize("body", ["RETURN NULL", "new.vm = lower(new.vm); RETURN new"], ids=["skips", "changes"])
def test_a_trigger_that_skips_or_changes_a_row_moves_no_cursor(cluster, postgres, body):
    sink = start_as_owner(cluster, postgres, f"{TABLE}; {trigger('BEFORE INSERT', body)}")
    position = cluster.write("s", insert={"e": [["A", 1]]})
    assert "a trigger" in error_of(sink)
    assert postgres.sql("SELECT positions->'s' FROM cutwater_sinks") != [(position,)]


@pytest.mark.bug(363)
def test_a_sink_without_the_password_says_so_and_exits(cluster, postgres):
    postgres.stop()
    (postgres.folder / "data/pg_hba.conf").write_text("host all all all scram-sha-256\n")
    postgres.start()
    assert "no password" in error_of(start_sink(cluster, postgres))


@pytest.mark.bug(365)
@pytest.mark.parametrize("body", ["UPDATE alarms SET vm = lower(vm)", "DELETE FROM alarms"], ids=["changes", "deletes"])
def test_an_after_trigger_that_undoes_an_insert_moves_no_cursor(cluster, postgres, body):
    sink = start_as_owner(cluster, postgres, f"{TABLE}; {trigger('AFTER INSERT', body + '; RETURN NULL')}")
    position = cluster.write("s", insert={"e": [["A", 1]]})
    assert "a trigger" in error_of(sink)
    assert postgres.sql("SELECT positions->'s' FROM cutwater_sinks") != [(position,)]


@pytest.mark.bug(368)
def test_a_table_that_is_dropped_under_a_running_sink_is_made_again(cluster, postgres):
    cluster.write("s", insert={"e": [["a", 1]]})
    sink = start_sink(cluster, postgres)
    await_rows(sink, postgres, [("a", 1)])
    postgres.sql("DROP TABLE alarms")
    cluster.write("s", insert={"e": [["b", 1]]})
    await_rows(sink, postgres, [("a", 1), ("b", 1)])


@pytest.mark.bug(309)
def test_an_emptied_table_is_filled_again_though_the_table_of_changes_was_unlogged_too(cluster, postgres):
    sink = start_sink(cluster, postgres, "--changes", "changes")
    cluster.write("s", insert={"e": [["a", 1]]})
    await_rows(sink, postgres, [("a", 1)])
    postgres.sql("ALTER TABLE alarms SET UNLOGGED; ALTER TABLE changes SET UNLOGGED")
    postgres.stop(signal.SIGQUIT)
    postgres.start()
    assert "unlogged" in error_of(sink)
    postgres.sql("ALTER TABLE alarms SET LOGGED; ALTER TABLE changes SET LOGGED")
    await_rows(start_sink(cluster, postgres, "--changes", "changes"), postgres, [("a", 1)])


@pytest.mark.bug(365)
@pytest.mark.parametrize(
    "body",
    [
        "DELETE FROM alarms WHERE vm = 'old'",
        "UPDATE alarms SET port = 2 WHERE vm = 'old'",
        "INSERT INTO low VALUES ('stray', 1)",
        "TRUNCATE low",
    ],
)
def test_a_trigger_that_changes_a_row_outside_the_diff_moves_no_cursor(cluster, postgres, body):
    subscribe(cluster, {"alarms": ALARMS, "low": LOW})
    cluster.write("s", insert={"e": [["old", 1]]})
    sink = start_as_owner(cluster, postgres, TABLE + PARTITIONS(""))
    await_rows(sink, postgres, [("old", 1)])
    postgres.sql(trigger("AFTER INSERT", body + "; RETURN NULL"))
    cluster.write("s", insert={"e": [["new", 443]]})

    assert "a trigger keeps" in error_of(sink)
    assert postgres.sql("TABLE alarms") == postgres.sql("TABLE low") == [("old", 1)]


def test_a_trigger_may_set_the_users_own_columns_in_any_row(cluster, postgres):
    count = trigger("AFTER INSERT OR DELETE", "UPDATE alarms SET seen = seen + 1; RETURN NULL")
    sink = start_as_owner(cluster, postgres, f"CREATE TABLE alarms (vm text, port bigint, seen int DEFAULT 0); {count}")
    await_rows(sink, postgres, [])
    for sign, vm, rows in (
        ("insert", "a", [("a", 1, 1)]),
        ("insert", "b", [("a", 1, 2), ("b", 1, 1)]),
        ("delete", "a", [("b", 1, 2)]),
    ):
        cluster.write("s", **{sign: {"e": [[vm, 1]]}})
        await_rows(sink, postgres, rows)


def test_a_trigger_that_uses_a_missing_table_ends_the_sink(cluster, postgres):
    tell = trigger("AFTER INSERT", "INSERT INTO outbox VALUES (1); RETURN NULL")
    sink = start_as_owner(cluster, postgres, f"{TABLE}; {tell}")
    await_rows(sink, postgres, [])
    cluster.write("s", insert={"e": [["a", 1]]})
    assert '"outbox" does not exist' in error_of(sink)


@pytest.mark.bug(413)
def test_every_trigger_has_the_roles_settings_of_the_planner(cluster, postgres):
    settings = "SELECT string_agg(name || setting, ' ') FROM pg_settings WHERE name ~ '^(enable_|jit)'"
    triggers = f"""{trigger("AFTER INSERT OR DELETE", f"INSERT INTO seen {settings}; RETURN NULL")};
        CREATE TRIGGER first BEFORE INSERT OR DELETE ON alarms EXECUTE FUNCTION act();
        CREATE TRIGGER first BEFORE INSERT ON changes EXECUTE FUNCTION act()"""
    postgres.sql(f"""ALTER ROLE postgres SET enable_indexscan = off; CREATE TABLE seen (settings text); {TABLE};
        CREATE TABLE changes (cut bigint, time timestamptz, query text, change text, "row" jsonb); {triggers}""")
    for port in 1, 3:
        cluster.write("s", clear=["e"], insert={"e": [["a", port]]})
        order_snapshot(cluster)
        sink = start_sink(cluster, postgres, "--changes", "changes")
        await_rows(sink, postgres, [("a", port)])
        cluster.write("s", clear=["e"], insert={"e": [["a", port + 1]]})
        await_rows(sink, postgres, [("a", port + 1)])
        stop(sink)
    assert postgres.sql("SELECT DISTINCT * FROM seen") == postgres.sql(settings)


@pytest.mark.bug(404)
def test_a_table_that_lacks_its_index_gets_it_before_a_delete(cluster, postgres):
    indexes = "SELECT indexname FROM pg_indexes WHERE tablename = 'alarms'"
    cluster.write("s", insert={"e": [["a", 1]]})
    sink = start_sink(cluster, postgres)
    await_rows(sink, postgres, [("a", 1)])
    stop(sink)
    [(index,)] = postgres.sql(indexes)
    postgres.sql(f"DROP INDEX {index}")
    cluster.write("s", clear=["e"])

    await_rows(start_sink(cluster, postgres), postgres, [])
    assert postgres.sql(indexes) == [(index,)]


@pytest.mark.bug(412)
def test_a_sink_outlasts_a_restart_of_postgres_though_another_host_refuses_its_login(cluster, postgres):
    postgres.sql("CREATE ROLE app SUPERUSER LOGIN")
    with Postgres(port=PORT + 92) as other:
        url = f"postgres://app@127.0.0.1:{postgres.port},127.0.0.1:{other.port}/postgres"
        sink = start(cluster, "sink", "postgres", "s", "--database", url)
        await_rows(sink, postgres, [])
        postgres.stop()
        eventually(lambda: "does not exist" in sink.said())
        postgres.start()
        cluster.write("s", insert={"e": [["a", 1]]})
        await_rows(sink, postgres, [("a", 1)])
