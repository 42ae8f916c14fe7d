"""Nothing that a source or a tenant may write stops a sink or a client."""

import json
from hashlib import sha256

import pytest
from harness import eventually, wait_for
from harness.command import start
from harness.odd_values import METAS, SPECIAL, TEXT
from harness.sinks import ALARMS, Receiver, await_rows, error_of, select, start_sink, subscribe
from harness.steps import run


def write_each_meta(cluster):
    for port, meta in enumerate(METAS):
        cluster.write("s", alone=True, meta=meta, insert={"e": [[TEXT, port], ["vm", port]]})


@pytest.mark.bug(303)
def test_no_meta_stops_the_postgres_sink(cluster, postgres):
    sink = start_sink(cluster, postgres, "--changes", "changes")
    eventually(lambda: select(postgres, "TABLE cutwater_sinks"))
    write_each_meta(cluster)
    await_rows(sink, postgres, [(2 * len(METAS),)], "SELECT count(*) FROM alarms")


def test_a_webhook_gets_each_meta_as_it_was_written(cluster):
    receiver = Receiver()
    sink = start_sink(cluster, receiver)
    eventually(lambda: receiver.events)
    write_each_meta(cluster)
    assert wait_for(lambda: [event["cause"]["meta"] for event in receiver.events[1:]] == METAS), sink.said()


def test_the_command_reads_each_meta_and_row_as_it_was_written(cluster):
    cursor = json.loads(run(cluster, "subscription", "read", "s", "--count", 1))["cursor"]
    write_each_meta(cluster)
    reader = start(cluster, "subscription", "read", "s", "--after", cursor, "--count", len(METAS))
    assert reader.process.wait(90) == 0, reader.said()
    events = [json.loads(line) for line in reader.said().split("\n") if line.startswith("{")]
    assert [event["cause"]["meta"] for event in events] == METAS
    assert all([TEXT, port] in event["changes"]["alarms"]["insert"] for port, event in enumerate(events))


@pytest.mark.bug(303)
def test_the_command_line_shows_each_meta(cluster):
    write_each_meta(cluster)
    eventually(lambda: cluster.cli("why", "alarms", f"alarms(vm, {len(METAS) - 1})").returncode == 0)
    assert all(SPECIAL in run(cluster, "why", "alarms", f"alarms(vm, {port})") for port in range(len(METAS)))


@pytest.mark.bug(478)
def test_the_command_line_refuses_a_meta_that_it_cannot_write_as_it_is(cluster):
    done = cluster.cli("write", "s", "--meta", json.dumps({"labels": {SPECIAL: "[1]"}}), input="{}")
    assert done.returncode == 2 and "RawValue" in done.stderr


@pytest.mark.bug(303)
def test_no_name_of_a_query_or_a_column_stops_the_postgres_sink(cluster, postgres):
    def stored(name):
        return f"{name[:54]}_{sha256(name.encode()).hexdigest()[:8]}"

    names, column = ["q" * 127 + "a", "q" * 127 + "b", "cutwater_sinks", "changes", "changes_id_seq"], "c" * 64
    odd = {
        "system": f".decl a(xmin: symbol, {column}: number) .output a a(x, y) :- e(x, y).",
        "given": ".decl a(t: symbol, given: number, changed: number, answer: number, r: number, query: number)"
        " .output a a(x, y, 1, 2, 3, 4) :- e(x, y).",
    }
    subscribe(cluster, dict.fromkeys(names, ALARMS) | odd)
    sink = start_sink(cluster, postgres, "--changes", "changes")
    for row in ("a", 1), ("b", 2):
        cluster.write("s", clear=["e"], insert={"e": [row]})
        await_rows(sink, postgres, [row], f"SELECT {stored('xmin')}, {stored(column)} FROM system")
        assert all(postgres.sql(f"TABLE {stored(name)}") == [row] for name in names)
        assert postgres.sql("TABLE given") == [(*row, 1, 2, 3, 4)]


@pytest.mark.bug(303)
def test_a_database_that_cannot_store_every_symbol_is_refused_at_once(cluster, postgres):
    postgres.sql("CREATE DATABASE old TEMPLATE template0 ENCODING LATIN1 LOCALE 'C'")
    assert "LATIN1" in error_of(start(cluster, "sink", "postgres", "s", "--database", postgres.url + "?dbname=old"))
