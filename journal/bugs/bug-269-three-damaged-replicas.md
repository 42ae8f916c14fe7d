# Bug 269: `recover` lost what three damaged replicas had between them

**Found by** a test of damaged disks.

**How it showed.** Each replica of a source had 64 wrong bytes in another part of its file of rows. `recover` reported all positions as lost.

**The cause.** It opened each folder by itself, as a start does. A snapshot counts only if all its rows are whole, and entries only up to the first that is missing.

**The fix.** Unless two replicas are sound, each damaged one is opened again with what the others have.

- *Rows.* Replicas have their snapshots at different entries and their rows in different blocks, so no block can stand in for another. But what an entry does to one row depends on no other.
  Each replica's whole rows are replayed to the latest snapshot and united there. They count only if they come to that snapshot's digest (`recover/mending.rs`).
- *Entries.* A replica takes every whole range of the others' archives that fits its end.

Only folders with the same branches lend to each other, since two histories may have the same terms and indexes. A mended replica vouches for no write, so `few_replicas` is still reported.

**A test of the fix** found two more cases, which `test_recover_unites_recent_writes.py` has.

- Entries that were only in write-ahead logs were read up to the first damage. A replica now takes the whole records of all three that fit, and a start sets aside what follows the damage.
- A conditional write depends on whether any row has changed, which a replay of some rows cannot tell. A second attempt takes every transaction for a change. If neither guess holds throughout, the loss is reported.

**What it cannot do.** The part of a snapshot that is not a source's rows, and so the registry's, must be whole at one replica. If a row is whole nowhere, the loss is reported as before.

**The cost.** Such a `recover` reads the source's files several times, and needs room for more copies of its rows. It holds a snapshot's file in memory, which has all rows if the replica was refilled.

**The tests.** `tests/system/restore/test_three_damaged_replicas.py` failed before the fix. Those in `crates/log/src/recover/mending.rs` have snapshots at different entries, damaged archives, and a row that is lost at all three.
