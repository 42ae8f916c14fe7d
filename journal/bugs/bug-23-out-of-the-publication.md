# Bug 23: changes were lost while a table was out of the publication

**Found by.** The review of 0.2.0.

**How it showed.** A table left the publication, was changed, and was added again. The feed went on without those changes. So it did under `SET (publish = 'insert')`.

**Cause.** Only the present state of the catalog was checked.

**Fix.** The [fingerprint](bug-22-half-a-transaction-after-a-swap.md) has the `oid` and `xmin` of the publication's rows, the key's index and the table's name, which show a change that has been undone.
It is taken within the snapshot's transaction, and kept in the checkpoint. Where it differs, the feed takes a snapshot.
A checkpoint of 0.2.0 has none, so it leads to one snapshot, which also mends what that version missed.

**Cost.** A new form of checkpoint, which 0.2.0 refuses without `--resnapshot`, and which has room for about 390 tables and not 450. One snapshot at the upgrade, and one after a harmless
change to those rows, such as a new owner.

**Test.** `test_a_change_that_the_stream_does_not_show_leads_to_a_snapshot` and `test_a_checkpoint_of_version_0_2_…` in `tests/test_postgres_continuity.py`.

**A later attack on the fix** found that `CLUSTER` and `REINDEX CONCURRENTLY` each cost a snapshot. What matters of the key is only that it was unique throughout, so the fingerprint now has
the `oid` of its constraint, or else of its index. A passing change of the replica identity shows in the stream. Partitions that were attached and detached, and column lists, were all noticed.
