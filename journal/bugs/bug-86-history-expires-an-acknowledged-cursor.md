# Bug 86: the quota `history` expired an acknowledged cursor

**Found by.** The review of 0.2.0.

**How it showed.** A cursor of one row, acknowledged 3 s before, answered `410`. A cursor that had been trimmed could also be acknowledged, with `204`, in place of a good one.

**The cause.** An evaluator dropped diffs beyond the quota without saving the answers that depend on them, and the registry knew nothing of it.

**The fix.** Trimming follows the floor's protocol. The evaluator seals each query at the cut in the registry, which refuses acknowledgements below it from then on. It saves the
answers that are acknowledged below the seal, and only then drops the diffs. If a watch then resumes with other queries too, those are sealed and saved likewise: the simulation found it waiting for them.

**The cost.** Format 8; until that is in force, trimming is as it was. A history stays beyond its quota for as long as the saving takes, or the registry does not answer.

**The test.** `the_quota_of_history_spares_an_acknowledged_cursor` and the next, in `crates/gateway/tests/gateway/cursors.rs`. A test in `crates/query/tests/query/registry.rs` had asserted this bug; its answer is now beyond `saved_answers` too.
