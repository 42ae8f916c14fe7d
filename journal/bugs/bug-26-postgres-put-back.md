# Bug 26: a Postgres that was put back was taken for the same history

**Found by.** The review of 0.2.0.

**How it showed.** Postgres was put back from a copy, and wrote past the feed's LSN. The source kept what had been undone, and missed what came in its place.

**Cause.** Only LSNs were compared.

**Fix.** The checkpoint has its last transaction's LSN, id and time, and the LSNs of the last 16 idle checkpoints since. The stream begins at that transaction, which must come
again, unless the slot stands exactly at an LSN that this feed has confirmed. From there to the checkpoint no other transaction may come (`postgres/progress.rs`).
The checkpoint of a part names its transaction too, or another one would end its hold. Anything else leads to a snapshot.

The timeline is not kept. A copy of the folder has the same one, and a promoted standby that has every commit needs no snapshot.

**Cost.** After a restart of Postgres, one transaction may be read twice. If the slot then falls back by more than 16 idle checkpoints, the feed takes a snapshot that it does not need.

**Test.** `test_a_postgres_that_is_put_back_…` in `tests/test_postgres_continuity.py`, and the unit tests of `progress.rs`.
