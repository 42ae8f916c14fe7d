# Bug 1204: a late start lost a partial cursor

**How it showed.** A reader with `partial=ok` acknowledged a cursor at which a tenant was behind. The operator's evaluators then started late, and the cursor got `410`.

**Found by** an independent test of the fix for [1040](bug-1040-a-storm-killed-a-shard-for-good.md). No release had it.

**The cause.** A late start knew the views' gaps only from its own cut on. So it took nobody to be behind at the cursor, which the cursor's digest contradicts.

**The fix.** Before a view's snapshot, the operator's evaluator follows its programs through the cuts that it passes over, revision by revision, and asks for no rows (`query/src/ingest/passed.rs`). Each query gets those gaps as it starts. It is then just like one whose diffs have gone to the quota `history`.

The manifest's gaps would not do, as the cursor may be later than the manifest.

**The cost.** One more subscription for each view and revision, at a late start. The operator's past answers are recomputed only once its queries have come to the cut of the start.

**The test.** `tests/system/memory/test_a_partial_cursor_outlasts_a_late_start.py`.
