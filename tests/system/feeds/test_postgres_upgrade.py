"""A feed goes on from what one of version 0.5.0 has left."""

from pathlib import Path

import pytest
from harness import Cluster, Feed, network
from harness.kafka import crc32c

FINGERPRINT = (Path(__file__).parent / "fingerprint-0.5.0.sql").read_text()


def leave_as_0_5(cluster, postgres, row, options=""):
    """The publication, the slot, and the source with its checkpoint, for the table `vm` with its first two columns."""
    postgres.sql(f"CREATE PUBLICATION cutwater_db FOR TABLE ONLY vm {options}")
    [(lsn,)] = postgres.sql("SELECT lsn FROM pg_create_logical_replication_slot('cutwater_db', 'pgoutput')")
    [(table,)] = postgres.sql("""
        SELECT concat_ws(' ', 'vm', (pg_control_system()).system_identifier, 'vm'::regclass::oid, string_agg(
            concat_ws(' ', attname, attnum, atttypid, atttypmod, (attnum = 1)::text), ' ' ORDER BY attnum))
        FROM pg_attribute WHERE attrelid = 'vm'::regclass AND attnum > 0""")
    [(catalog, _, _)] = postgres.sql(f"""PREPARE old (name, oid[], int2[]) AS {FINGERPRINT};
        EXECUTE old ('cutwater_db', ARRAY['vm', 'vm']::regclass[]::oid[], '{{1,2}}')""")
    checkpoint = f"{lsn} {crc32c(table.encode()):08x} catalog={catalog}"
    cluster.write("db", producer="feed", seq=1, checkpoint=checkpoint, insert={"vm": [row]})


@pytest.mark.parametrize(
    "kind, value, old, new, flags",
    [
        ("text", "'a'", "a", "a", []),
        ("flag", "true", "t", "true", []),
        ("text", "NULL", "none", "other", ["--null", "vm.name=other"]),
    ],
    ids=["plain", "domain", "null"],
)
def test_a_snapshot_is_taken_only_if_the_old_rows_may_be_wrong(any_postgres, kind, value, old, new, flags):
    postgres, is_18 = any_postgres, any_postgres.sql("SHOW server_version_num")[0][0] >= 180000
    postgres.sql(f"""CREATE DOMAIN flag AS boolean; CREATE TABLE vm (id int PRIMARY KEY, name {kind}, unfed text);
                     INSERT INTO vm VALUES (1, {value})""")
    with Cluster(network("vm(id: number, name: symbol)")) as cluster:
        leave_as_0_5(cluster, postgres, [1, old])
        postgres.sql(f"INSERT INTO vm VALUES (2, {value})")
        with Feed(cluster, postgres, *flags) as feed:
            feed.await_rows(cluster, "vm", [(1, new), (2, new)])
            # On Postgres 18 the publication is altered, so that it can do no harm.
            assert ("taking a snapshot" in feed.log()) == (old != new or is_18)
        postgres.sql(f"ALTER TABLE vm DROP unfed; INSERT INTO vm VALUES (3, {value})")
        with Feed(cluster, postgres, *flags) as feed:
            feed.await_rows(cluster, "vm", [(1, new), (2, new), (3, new)])
            assert "taking a snapshot" not in feed.log()


def test_a_slot_that_was_not_made_for_failover_becomes_so(new_postgres):
    new_postgres.sql("CREATE TABLE vm (id int PRIMARY KEY, name text); INSERT INTO vm VALUES (1, 'a')")
    with Cluster(network("vm(id: number, name: symbol)")) as cluster:
        leave_as_0_5(cluster, new_postgres, [1, "a"], "WITH (publish_generated_columns = stored)")
        with Feed(cluster, new_postgres) as feed:
            assert "taking a snapshot" not in feed.await_stream().log()
        assert new_postgres.sql("SELECT failover FROM pg_replication_slots") == [("t",)]
