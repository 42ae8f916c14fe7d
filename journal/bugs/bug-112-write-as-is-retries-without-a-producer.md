# Bug 112: the Rust client's `write_as_is` wrote twice

**Found by.** A test of the suite, on a busy machine.

**How it showed.** On a busy machine, `a_backup_outlasts_a_change_of_leader_within_a_log` found its one large write at position 2.

**Cause.** `write_as_is` retried like any request, even a transaction that had no `producer` and `seq`.

**Fix.** Such a transaction gets the client's own, as in `write`.

**Cost.** None.

**Test.** `no_write_goes_without_a_producer_…` in `cli/tests/cluster/producers.rs`.
