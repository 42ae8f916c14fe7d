# Bug 48: evaluators kept every change of every public view while a tenant lagged

**Found by.** The review of 0.2.0.

**How it showed.** With one arm of a diamond stopped, an evaluator went from 34 to 1,161 MiB. A tenant with 300 runaways did the same, though it read no public view and had deleted them.

**The cause.** All versions since the slowest tenant stayed in memory, and so did a list of cuts for each tenant. A task could not be interrupted.

**The fix.** Each public view is compacted by its own readers. In memory are its last 2 MiB of changes, and the versions at which a reader stands. All others are merged into those.
The rows that each cut gains and loses wait in the backlog's spool, and a task that comes to a merged version splits it off again, for all readers (`tenant/src/public/history.rs`).
A tenant keeps only the first and the last cut that may concern it. A long commit pauses between two queries, and those that have been deleted by then do not run.

**The cost.** A public view's changes are copied to the spool, and take disk space while a reader lags. To catch up costs each change once more, in the pool. About 30 bytes for each cut, and 48 for each 8 KiB on
disk, still stay in memory meanwhile.

**The test.** `the_versions_of_a_public_view_wait_on_disk_for_a_reader_that_lags` and `runaways_that_are_deleted_while_they_wait_in_a_commit_do_not_run` in `crates/query/tests/query/isolation.rs`;
`readers_that_lag_restore_each_version_from_its_flips` in `crates/engine/tests/delta/public.rs`.
