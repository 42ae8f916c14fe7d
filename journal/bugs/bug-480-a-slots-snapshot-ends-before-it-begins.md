# Bug 480: a Postgres feed exited at the start of a snapshot

**Found by** repeating `test_the_sum_of_balances_never_changes_whatever_is_killed`, which had failed once on a busy machine.

**How it showed.** In 2 of 60 runs, six at a time on three cores, the first check of the sum never got its diff. The feed had exited with `invalid input syntax for type pg_snapshot: "846:838:"`.

**The cause.** The feed waits until all sessions see the commits of its slot's snapshot, and gave Postgres that snapshot as text. A slot's `xmax` moves only with commits, and its `xmin` with the oldest running transaction. So `xmin` can be the greater, and Postgres does not read such a text, though it writes it.

**The fix.** All that such a snapshot sees had ended before it, so the feed waits for nothing.

**The cost.** None.

**The test.** `tests/system/feeds/test_a_snapshot_is_taken_though_nothing_has_committed_lately.py`. It failed before the fix, and passes with it.
