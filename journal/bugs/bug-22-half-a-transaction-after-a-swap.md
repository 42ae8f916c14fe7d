# Bug 22: after a table was swapped, cuts held half of each transaction

**Found by.** The review of 0.2.0.

**How it showed.** A fed table was replaced by a copy. For up to 10 s, a transaction's route arrived without its firewall.

**Cause.** The stream says nothing of a table that is not published, and the catalog was checked every 10 s, after the writes.

**Fix.** The sink asks a guard before each write leaves, and the guard compares a fingerprint of the catalog (`postgres/fingerprint.sql`) with the snapshot's.
Every transaction in the write was received before that, so the check covers them all.

Postgres streams a commit before other sessions can see it, for as long as a synchronous standby takes. So the guard also waits while a running transaction has
its `xmax` on one of the fingerprint's rows.

**Cost.** One prepared query for each write, on a third connection. The feed waits while a transaction that alters a fed table, its types or the publication is open.

**Test.** `test_nothing_of_a_transaction_is_written_…` and `test_a_swap_counts_…` in `tests/test_postgres_continuity.py`, and `tests/test_postgres_at_random.py`.

**A later attack on the fix** found a deadlock. Under `synchronous_standby_names = '*'` Postgres may take the feed for its synchronous standby. A migration then waited for the feed,
with its table locked, and the feed for the migration. Now the guard gives up after a second, and the feed closes its stream before it waits on, so that a real standby takes its place.
That costs a reconnection for each such transaction. The test is `test_a_migration_commits_though_…`.
