# Bug 455: `recover` ignored the witnesses' notes

**Found by** a reading of the fix of [bug 417](bug-417-writes-that-no-cut-names.md).

**How it showed.** `recover --folder` reported no lost write of a held source that was reverted, though the gateway's note of them lay beside the folders.

**The cause.** It compared a source only with the last cut.

**The fix.** It also takes the notes of the hosts on its machine, of those in whose data folders the named folders lie, and [of the cut log's servers](bug-458-told-writes-were-only-in-memory.md).
The hosts' are read before any copy is made, so that a busy cluster's later writes do not pass for lost. Notes that cannot be read are a finding.

**The cost.** None.

**The test.** Both cases of `test_recover_reports_the_writes_that_only_a_witness_knows_of` in `tests/system/history/test_writes_that_no_cut_names.py` failed before the fix.
