# Bug 41: a standby feed stopped `VACUUM` and `CREATE INDEX CONCURRENTLY`

**Found by.** The review of 0.2.0.

**How it showed.** With a second feed standing by, no dead row of the database was removed, and no index was built concurrently.

**Cause.** It waited within `pg_advisory_lock`, and a running statement holds a snapshot.

**Fix.** It asks with `pg_try_advisory_lock` every 200 ms.

**Cost.** It takes over up to 200 ms later.

**Test.** `test_a_standby_holds_up_no_index` in `tests/test_postgres_continuity.py`.
