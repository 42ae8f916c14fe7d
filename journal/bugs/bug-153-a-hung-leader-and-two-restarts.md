# Bug 153: two sound replicas waited for an entry that only a hung leader's memory had

**How it showed.** A leader's syncs began to hang, and the two other hosts rebooted before it had resigned. The log had no leader until the disk answered.

**Found by.** A tester of the fixes of the logs.

**The cause.** The leader answered their recovery with its last entry, which was on no disk. They could not campaign or vote without it, and it could not save a vote to lead again.

**The fix.** A replica whose disk is slow answers with the last entry that is on its disk or that it knows to be committed. It has acknowledged no later one, and counts
no acknowledgement from before the peer's restart towards one. The disk alone would not do: two followers commit without the leader's, and one of them may have
lost its own since.

**The cost.** None. If the hung disk has an entry that the two others lack, they still wait for it, as promise 5 demands: they cannot tell that from a lost write.

**The test.** `two_that_restart_do_not_wait_for_an_entry_…`, in `log/tests/logs/slowness.rs`. Beside it, `two_that_restart_do_wait_for_a_committed_entry_…` fails if the answer goes by the disk alone.
