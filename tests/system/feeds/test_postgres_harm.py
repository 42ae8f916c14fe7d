"""A feed does not make its database refuse the application's statements."""

import subprocess

import pytest
from harness import Cluster, Feed, Postgres, network, wait_for

PAGES = network("page(id: number, body: symbol)")
PAGE = "CREATE TABLE page (id int PRIMARY KEY, body text); INSERT INTO page VALUES (1, 'a');"
FULL = "ALTER TABLE page REPLICA IDENTITY FULL;"
STORED = "ALTER TABLE page ADD size int GENERATED ALWAYS AS (length(body)) STORED;"
VIRTUAL = "ALTER TABLE page ADD size int GENERATED ALWAYS AS (length(body)) VIRTUAL;"
UPDATE = "UPDATE page SET body = 'b'"


def takes(postgres, statement):
    try:
        postgres.sql(statement)
    except subprocess.CalledProcessError:
        return False
    return True


@pytest.mark.parametrize(
    "before, later",
    [
        (FULL + STORED, ""),
        (FULL, STORED),
        (STORED, FULL),
        (STORED + "CREATE PUBLICATION cutwater_db FOR TABLE page;", FULL),
    ],
    ids=["at_first", "column_later", "identity_later", "publication_of_0_5"],
)
def test_a_table_with_a_stored_generated_column_is_followed(any_postgres, before, later):
    any_postgres.sql(PAGE + before)
    with Cluster(PAGES) as cluster, Feed(cluster, any_postgres) as feed:
        feed.await_stream()
        any_postgres.sql(later + UPDATE)
        feed.await_rows(cluster, "page", [(1, "b")])
        assert feed.log().count("taking a snapshot") == 1


def test_a_table_that_cannot_be_published_without_harm_is_refused_before_anything_is_made(new_postgres):
    new_postgres.sql(PAGE + FULL + VIRTUAL)
    with Cluster(PAGES) as cluster:
        with Feed(cluster, new_postgres) as feed:
            assert "public.page has REPLICA IDENTITY FULL and a virtual generated column" in feed.error()
        assert not new_postgres.sql("SELECT 1 FROM pg_publication UNION SELECT 1 FROM pg_replication_slots")
        new_postgres.sql(f"ALTER TABLE page REPLICA IDENTITY DEFAULT; {UPDATE}")
        with Feed(cluster, new_postgres) as feed:
            feed.await_rows(cluster, "page", [(1, "b")])


HARMFUL = {
    "key_dropped": "ALTER TABLE page DROP CONSTRAINT page_pkey",
    "identity_nothing": "ALTER TABLE page REPLICA IDENTITY NOTHING",
    "key_deferrable": "ALTER TABLE page DROP CONSTRAINT page_pkey, ADD PRIMARY KEY (id) DEFERRABLE",
    "index_dropped": """CREATE UNIQUE INDEX by_id ON page (id); ALTER TABLE page REPLICA IDENTITY USING INDEX by_id;
                        DROP INDEX by_id""",
    "virtual_column": FULL + VIRTUAL,
}


@pytest.mark.parametrize("migration", HARMFUL.values(), ids=HARMFUL)
def test_a_table_leaves_the_publication_once_a_migration_makes_that_harmful(new_postgres, migration):
    new_postgres.sql(PAGE)
    with Cluster(PAGES) as cluster, Feed(cluster, new_postgres) as feed:
        feed.await_stream()
        new_postgres.sql(migration)
        assert wait_for(lambda: takes(new_postgres, UPDATE), 30)
        assert "page" in feed.error() and "has taken public.page out of the publication" in feed.log()


def test_a_feed_that_starts_mends_the_harm_also_to_a_table_that_it_no_longer_feeds(any_postgres):
    any_postgres.sql(f"""{PAGE} CREATE TABLE old (id int); CREATE PUBLICATION cutwater_db FOR TABLE page, old;
                         {HARMFUL["key_dropped"]}""")
    with Cluster(PAGES) as cluster, Feed(cluster, any_postgres) as feed:
        assert "needs a primary key" in feed.error()
    assert takes(any_postgres, f"{UPDATE}; DELETE FROM old")


def test_a_publication_that_is_not_the_feeds_own_is_left_alone_and_its_harm_is_named(new_postgres):
    new_postgres.sql(PAGE + STORED + "CREATE PUBLICATION cutwater_db FOR ALL TABLES")
    with Cluster(PAGES) as cluster, Feed(cluster, new_postgres) as feed:
        feed.await_stream()
        new_postgres.sql(FULL)
        assert "SET (publish_generated_columns = stored)" in feed.error()
    assert new_postgres.sql("SELECT pubgencols FROM pg_publication") == [("n",)]


def test_a_snapshot_that_fails_leaves_no_slot_to_fill_the_disk():
    with Postgres() as postgres, Cluster(PAGES) as cluster:
        postgres.sql(PAGE + "INSERT INTO page VALUES (2, NULL)")
        with Feed(cluster, postgres) as feed:
            assert "is NULL" in feed.error()
        assert not postgres.sql("SELECT 1 FROM pg_replication_slots")
