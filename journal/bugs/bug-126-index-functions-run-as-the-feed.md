# Bug 126: a Postgres feed ran the functions in a table's indexes

**Found by.** The developers who mended the feeds, or attacked those fixes. Which of them was not recorded.

**How it showed.** A table's owner put a function of theirs in an index. It ran as the feed's user when that took a snapshot. Only a superuser's feed refused such a table.

**Cause.** The snapshot was a `SELECT`. To plan one, Postgres evaluates what is constant in the expressions of the table's indexes and statistics.

**Fix.** The tables are read with `COPY`, which plans nothing (`feed/src/postgres/reader.rs`). `pg_walstream` does not offer that, so a connection of `tokio-postgres` imports the slot's snapshot, takes the locks
and reads. The superuser's refusal and its stronger lock are gone.

That library has no `sslmode` that checks a certificate, and the other's parser is private. So `conninfo.rs` and `tls.rs` give a connection string the meaning that `pg_walstream` 0.9 gives it. They must be compared
with it again when it is upgraded, and can go once it offers `COPY`.

**What else was considered.** To refuse such tables for every user needs a lock against `CREATE STATISTICS`, which a mere reader may not take. The snapshots of `pg_walstream` take no session settings, and fall back to `SELECT`.

**Cost.** A second client library. The feed still has at most three connections.

**Tests.** `test_a_table_is_read_without_running_its_owners_functions` and the three after it in `tests/test_postgres_continuity.py`, and those in `conninfo.rs`.
