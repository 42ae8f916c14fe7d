# Bug 238: the quarantine agent kept an expired cursor until the next alarm

**How it showed.** After a pause of over the retention it applied a diff that could not be acknowledged. Much later it was away for under a second, took a snapshot without a word, and missed an alarm that had come and gone.

**Found by.** A tester of the clients.

**The cause.** It passed over all `progress`, which is all that a quiet query sends. `cutwater watch --ack` did too.

**The fix.** While their last event is not acknowledged, both acknowledge `progress`, and the agent then stores it. The agent says when it falls back to a snapshot.

**The cost.** None.

**The test.** `test_progress_is_acknowledged_in_place_of_a_diff_that_was_too_old` in `tests/test_catching_up.py`, and `tests/bugs/by-hand/238_*.py`.
