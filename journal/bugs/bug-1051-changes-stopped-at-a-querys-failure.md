# Bug 1051: `changes` stopped at a query's overflow, and followed a runaway without a limit

**Found by** an independent test of the archive.

**How it showed.** A write made a query's sum overflow, and the next corrected that. `cutwater changes` exited with "the program `the query` would fail", and printed no `removed`. It followed a query that the cluster had stopped at 1,000 rows towards 16 GiB.

**The cause.** The registry records a failure some cuts after it happens, so `changes` evaluates the cut that fails. It did so as a program, with none of the tenant's quotas, and took any failure for its own.

**The fix.** The query runs in a `Tenant`, as in an evaluator, with its public views shared, as in a replay. A failure there is `removed`, at the cut that a subscriber did not get. So is a text that a revision has broken.
It comes back with the registry's next verdict. The cluster may have merged the cut with later ones, and then gives none. So until there is one, the query is tried again after pauses of 1 to 16 s of the cuts' time.

To read the verdicts first would have been exact, but takes a second replay, and one past the time that is asked for.

**What is left.** The query runs without its tenant's others, so it may go on for the few cuts until the verdict, with true diffs. A runaway that takes only work, and is under way at `--from` or comes with a revision, has the 16,384 quotas that it has in a cluster after a restore.

**The test.** `tests/system/archive/test_changes_goes_through_a_query_that_failed.py`.
