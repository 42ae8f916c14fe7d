# Bug 50: frequent restarts kept the floor from rising

**Found by.** The review of 0.2.0.

**How it showed.** A cluster that was restarted more often than once in a retention never dropped any history.

**Cause.** The samples by which the cut log's servers know the age of a cut were only in memory.

**Fix.** Each appends its samples, and the time that it has lived, to the file `cut-ages` (`log/src/cutter/ages.rs`), and goes on from there at a start. No wall clock is used, and
the time of an outage does not count. A sample names its cut's branch, so that a younger cut of restored logs does not inherit the age of the undone one with its number.

**Cost.** Two small appends a second, never synced. The file is a cache, which an earlier build ignores.

**Tests.** `the_time_between_restarts_adds_up…` in `log/tests/logs/floor.rs`, and `a_cut_of_restored_logs…` in `ages.rs`.
