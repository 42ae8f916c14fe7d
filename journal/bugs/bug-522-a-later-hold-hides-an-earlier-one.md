# Bug 522: one reader's later hold hides another's earlier one

**Found by** following a lead from reading.

**How it shows.** A reader without a lease waits at a held diff. Another starts from a snapshot, and is held at a later diff. `held` now shows the later cursor.
The manual has the operator look at the first diff after `acked` and release `held`. A release covers all diffs up to its cursor, so one that nobody has looked at would go too. Releasing the cursor of a reader's own notice is exact for the earlier diff.

**The cause.** The registry keeps one `held` for a subscription, and each `Hold` overwrites it.

**Why keeping the earliest is not enough.** Beyond the retention a held diff is replaced by a merged one with a later cursor, which `held` has to show. So must the next hold of a reader that went on from a snapshot.
A `Hold` does not say where its reader is, so the registry cannot tell those from a second reader's.

**The fix.** A hold and a release name both ends of a diff. The registry keeps up to four held diffs, of which `held` shows the earliest, and up to eight released ranges. An event goes if it lies within one range.
A hold takes the place of those that it overlaps, which covers the merged diff. One under the lease takes the place of all, and an acknowledgement drops those that it has passed, which covers the snapshot.

| question | option | why not, or why |
|---|---|---|
| where a diff begins | at the reader's last event | Two readers of one diff would name it differently. |
| | **at the last cut before it that has answers** | Chosen. Every reader gets the same notice. |
| a release with only a cursor | lets all up to it go, as before | Every existing program would keep the bug. |
| | **names the held diff that ends there** | Chosen. If none does, all up to it go, so that a present cursor still lets everything pass. A repeated request finds its range, and does nothing. A notice is sent only once the registry has answered the hold, since a quick release would otherwise find none. |
| what is released | exactly that diff | A reader that restarts beyond the retention gets it merged with small diffs that it had not acknowledged, and would be held again, as in [bug 323](bug-323-a-released-diff-was-held-again.md). |
| | **also what its reader has had, unmerged, since its stream began** | Chosen. That stops at any other held diff. |

Only the chosen options were built. Stored entries and snapshots name one cut, and open as the range from the first cut to that one.

**What is left.** A reader without a lease that leaves a held diff by a snapshot, and never acknowledges, leaves that diff in `held` until it is released.

**The tests.** `tests/system/sinks/test_two_held_diffs.py`, and the unit tests of `registry/src/holds.rs`.
