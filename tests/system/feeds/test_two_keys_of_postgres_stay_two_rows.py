"""Two keys that differ in Postgres never become one row, even if they are the same in UTF-8."""

import pytest
from harness import Cluster, Feed, Postgres, network, rows, wait_for
from harness.kafka import crc32c

FILES = network("t(id: symbol, note: symbol)")


def use_database(postgres, encoding):
    postgres.sql(f"CREATE DATABASE app ENCODING '{encoding}' LOCALE 'C' TEMPLATE template0")
    postgres.url = postgres.url.removesuffix("postgres") + "app"


def text(code):
    return f"convert_from('\\x{code}', getdatabaseencoding())"


@pytest.mark.bug(439)
@pytest.mark.parametrize("other", ["adf0", "a2e1"], ids=["trigger", "control"])
def test_two_keys_of_postgres_stay_two_rows(other):
    with Cluster(network("t(id: symbol, n: number)")) as cluster, Postgres() as postgres:
        use_database(postgres, "EUC_JP")
        postgres.sql("CREATE TABLE t (id text PRIMARY KEY, n int)")
        with Feed(cluster, postgres).await_stream() as feed:
            for n, code in enumerate(["a2e2", other]):
                postgres.sql(f"INSERT INTO t VALUES (convert_from('\\x{code}', 'EUC_JP'), {n})")
            postgres.sql("DELETE FROM t WHERE n = 1; INSERT INTO t VALUES ('end', 9)")
            wait_for(lambda: ("end", 9) in rows(cluster, "t") or feed.has_stopped())
            assert feed.has_stopped() or rows(cluster, "t") == [("end", 9), ("\u2252", 0)], "a row is lost"


@pytest.mark.bug(439)
@pytest.mark.parametrize(
    ("encoding", "usual", "second", "character"),
    [
        ("EUC_JP", "a2e2", "adf0", "\u2252"),
        ("EUC_TW", "c4a1", "8ea1c4a1", "\u4e00"),
        ("EUC_JIS_2004", "abc4", "a9dcabdc", "\xe6\u0300"),
    ],
)
def test_a_second_code_does_not_fit_a_key_but_fits_any_other_column(encoding, usual, second, character):
    with Cluster(FILES) as cluster, Postgres() as postgres:
        use_database(postgres, encoding)
        postgres.sql(f"""CREATE TABLE t (id text PRIMARY KEY, note text);
            INSERT INTO t VALUES ({text(usual)}, {text(second)}), ({text(second)}, 'odd')""")
        with Feed(cluster, postgres) as feed:
            assert "two keys could become one row" in feed.error()
        with Feed(cluster, postgres, "--skip-bad-rows").await_stream() as feed:
            postgres.sql("DELETE FROM t WHERE note = 'odd'; INSERT INTO t VALUES ('end', '')")
            feed.await_rows(cluster, "t", [("end", ""), (character, character)])


@pytest.mark.bug(439)
def test_a_row_that_an_earlier_version_has_lost_comes_back():
    with Cluster(FILES) as cluster, Postgres() as postgres:
        use_database(postgres, "EUC_JP")
        postgres.sql(f"CREATE TABLE t (id text PRIMARY KEY, note text); INSERT INTO t VALUES ({text('a2e2')}, '')")
        with Feed(cluster, postgres).await_stream():
            state = cluster.ok("operator", "GET", "/v1/sources/db/producers/feed")
        values = crc32c(b'["t",[null,null]]')
        earlier = f"{state['checkpoint']} values={values:08x}"
        cluster.write("db", producer="feed", seq=state["seq"] + 100, checkpoint=earlier, clear=["t"])
        with Feed(cluster, postgres).await_stream() as feed:
            assert "taking a snapshot" in feed.log()
            feed.await_rows(cluster, "t", [("\u2252", "")])
