# Bug 40: lasting errors of Postgres were retried for ever

**Found by.** The review of 0.2.0.

**How it showed.** One byte that was not UTF-8 had the snapshot begun again and again, and its parts filled the logs' disks. A row of 70 MB, or a publication that was made anew, had the feed connect for ever.

**Cause.** Nearly every error was taken for one of the connection.

**Fix.** Only errors of the connection are retried, and deadlocks, timeouts of locks and cancellations. An error of the slot leads to one snapshot. Any other stops the feed, and so do
8 snapshots in a row that were broken off. From a database in `SQL_ASCII` the bytes now come unchecked, so that a bad one is an ordinary bad row.

**Cost.** The feed stops at an error that might have passed, such as a full disk of the database, and must be started again.

**Test.** `test_a_byte_that_is_not_utf_8_…`, `test_a_change_that_cannot_be_read_…` and the case `publication_made_anew` in `tests/test_postgres_continuity.py`.

**A later attack on the fix** found that the feed stopped if it met Postgres in recovery, as during a failover or after a restore. It now connects again until that server is promoted.
And while another program read the slot, it wrote an empty transaction twice a second, for ever. It now waits as a standby does, and names that process.
Both have a test, as has the limit on broken snapshots.
