# Bug 1310: the order of a set's branches fell after a move

**Found by** a reading of the code, and shown by an independent test of the logs.

**How it showed.** A set had begun over 24 branches, and then a lower source moved to it. A write that a later revert had undone, with no witness in reach, was not reported when its host returned.

**The cause.** A write's ancestry names its leader's last 24 branches, and takes all that come before those in their order to be known. That order goes by a branch's first log. After such a move, every new branch comes before the old ones, and so passed for known.

**The fix.** Only the branches up to the server's present first log count towards the 24. Those from before the move are all named. No stored form has changed.

**The cost.** Eight bytes for each such branch, in each note of a confirmed write.

**What it leaves.** From reading, a revert of the cut log too, to before a move that took the set's first log away, may still go unreported, if the set has over 24 branches of higher logs. So may one to before the last 24 branches, by design. Either loss is outside the fault model.
A number in each branch would end the first, but branches and ancestries are stored in the folders of all hosts.

**The tests.** `tests/system/history/test_a_late_witness_is_heard_after_a_move_of_logs.py`, and `a_write_is_undone_though_a_lower_log_has_moved_to_its_set_since_many_starts` in `protocol/src/confirmed.rs`.
