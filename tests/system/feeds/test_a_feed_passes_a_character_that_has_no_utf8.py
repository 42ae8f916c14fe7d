"""A character that Postgres cannot convert to UTF-8 makes only its own row a bad one."""

import pytest
from harness import Cluster, Feed, Postgres, network, rows, wait_for

GOOD = [(2, "b")]


@pytest.mark.bug(408)
@pytest.mark.parametrize("encoding", ["WIN1252", "SQL_ASCII"], ids=["trigger", "control"])
def test_a_feed_passes_a_character_that_has_no_utf8(encoding):
    with Cluster(network("t(id: number, vm: symbol)")) as cluster, Postgres() as postgres:
        postgres.sql(f"CREATE DATABASE app ENCODING '{encoding}' LOCALE 'C' TEMPLATE template0")
        postgres.url = postgres.url.removesuffix("postgres") + f"app?client_encoding={encoding}"
        postgres.sql("CREATE TABLE t (id int PRIMARY KEY, vm text)")
        url = postgres.url.partition("?")[0]
        with Feed(cluster, url, "--skip-bad-rows") as feed:
            feed.await_stream()
            postgres.sql(r"INSERT INTO t VALUES (1, E'a\x81'), (2, 'b')")
            wait_for(lambda: rows(cluster, "t") == GOOD or feed.has_stopped())

        with Feed(cluster, url, "--skip-bad-rows", "--resnapshot") as feed:
            wait_for(lambda: "following Postgres" in feed.log() or feed.has_stopped())
            assert rows(cluster, "t") == GOOD and not feed.has_stopped(), feed.log().splitlines()[-1]


@pytest.mark.bug(408)
@pytest.mark.parametrize(
    "encoding, word, bad",
    [("WIN1252", "é€", "81"), ("EUC_JP", "日ｱé", "f5a1"), ("EUC_TW", "中乂", "fefe"), ("EUC_KR", "한글", "c9a1")],
    ids=["WIN1252", "EUC_JP", "EUC_TW", "EUC_KR"],
)
def test_names_and_values_are_converted_and_a_bad_row_is_named(encoding, word, bad):
    def text(value):
        return f"convert_from('\\x{value.encode().hex()}', 'UTF8')"

    name = 'U&"' + "".join(f"\\{ord(letter):04x}" for letter in word) + '"'
    odd = f"convert_from('\\x{bad}', '{encoding}')"
    with Cluster(network("t(id: symbol, vm: symbol)")) as cluster, Postgres() as postgres:
        postgres.sql(f"CREATE DATABASE app ENCODING '{encoding}' LOCALE 'C' TEMPLATE template0")
        postgres.url = postgres.url.removesuffix("postgres") + "app"
        postgres.sql(f"CREATE SCHEMA {name}; CREATE TYPE {name}.{name} AS ENUM ()")
        postgres.sql(f"CREATE TABLE {name} (id text PRIMARY KEY, vm text, {name} text, kind {name}.{name})")
        value = f"{word}\t\\{word}"
        postgres.sql(f"INSERT INTO {name} VALUES ({text(word)}, {text(value)}), ('old', {odd})")
        with Feed(cluster, postgres, "--table", f't="{word}"') as feed:
            assert "with id = old: column `vm`" in feed.error()

        with Feed(cluster, postgres, "--table", f't="{word}"', "--skip-bad-rows") as feed:
            feed.await_rows(cluster, "t", [(word, value)])
            postgres.sql(f"INSERT INTO {name} VALUES ('a', 'fed', {odd}), ({odd}, '', ''), ('b', '', '')")
            postgres.sql(f"UPDATE {name} SET vm = {odd} WHERE id = 'b'; UPDATE {name} SET id = 'x' || id")
            feed.await_rows(cluster, "t", [("xa", "fed"), (f"x{word}", value)])
