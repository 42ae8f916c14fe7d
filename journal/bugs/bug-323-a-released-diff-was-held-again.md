# Bug 323: a released diff was held again

**Found by** an independent test of queries and subscriptions.

**How it showed.** For a tenant at its quota `history`, each release of a held merged diff brought only a new hold, at a later cut.

**The cause.** A release makes the gateway subscribe anew. At that quota the evaluator ended each merged diff at its latest cut, which was beyond the released one.

**The fix.** The merged diff ends at the released cut, if the history still leads on from there.

**What was left,** known from reading and then reproduced. If more than the whole quota was written between the notice and the release, no diffs led back to the released cut.
And a reader that resumed beyond the retention got a merged diff up to where the floor was due, which was later for each stream.

**The second fix.** The evaluator [recomputes](bug-175-history-expires-cursors-within-the-retention.md) the answers at the released cut, and sends the difference from those at the cursor. What came later is a diff of its own,
and is held only for its own size. A reader that catches up does so from the released cut, if the floor has not passed that.

**The cost.** Such a release reads the shard's views once more.

**The third fix.** A reader with a tenant behind was still held twice. Its event is a sum of answers at several cuts, and each that has been trimmed is now recomputed, for the queries that lack the same tenants together.
So any partial cursor within the retention outlasts the quota, though one that has been trimmed still cannot be acknowledged. The last test in `tests/system/cursors/test_partial_cursors_keep_who_is_behind.py` failed with 0ccb7223.

**The fourth fix.** An independent test of those fixes found two more ways, both after trimming. A reader that subscribed anew after a `PUT` passed over the span of the held diff for good. Now a release takes it back
to its client's span, as a reconnect would. And an evaluator refused any span with a failed query unless all its diffs were left. Now it recomputes both ends of a released diff there too.
If it cannot, the reader gets `query_failed` as before. By reading, that is still so while a tenant is behind at either end.

**Beyond the retention it is no bug.** A diff that is held for longer stays only while its watch is open at an evaluator. After a restart, or once a deleted query is no longer evaluated,
neither its rows nor its cut's positions exist. The reader is then told of another diff, with a later cursor, and `held` shows that one. Nobody has looked at its rows, so letting it go on the old
release would be bug 279 again. Saving the answers at each held cut would tell how much is new, but would take room in `saved_answers` from acknowledged cursors.

**The tests.** `tests/system/subscriptions/test_a_released_diff_is_sent.py`. The two for the second fix failed before it.
The five triggers of `test_a_release_outlasts_a_change_of_the_queries.py` beside it failed with 0ccb7223.

**The last fix.** What was left, with a tenant behind and a query that had failed, went with [the one read](../pins.md) for all merged diffs. The test is the last of `test_partial_cursors_keep_who_is_behind.py`.
