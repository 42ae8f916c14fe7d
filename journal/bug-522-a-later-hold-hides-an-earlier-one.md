# Bug 522: one reader's later hold hides another's earlier one

**Found by** following a lead from reading. **It is open,** and no fix has been tried.

**How it shows.** A reader without a lease waits at a held diff. Another starts from a snapshot, and is held at a later diff. `held` now shows the later cursor.
The manual has the operator look at the first diff after `acked` and release `held`. A release covers all diffs up to its cursor, so one that nobody has looked at would go too. Releasing the cursor of a reader's own notice is exact for the earlier diff.

**The cause.** The registry keeps one `held` for a subscription, and each `Hold` overwrites it.

**Why keeping the earliest is not enough.** Beyond the retention a held diff is replaced by a merged one with a later cursor, which `held` has to show. So must the next hold of a reader that went on from a snapshot.
A `Hold` does not say where its reader is, so the registry cannot tell those from a second reader's.

**The test.** `tests/system/sinks/test_two_held_diffs.py`, expected to fail.
