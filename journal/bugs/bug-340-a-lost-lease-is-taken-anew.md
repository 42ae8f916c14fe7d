# Bug 340: a reader that had lost its lease got a new one

**Found by** an independent test of the clients and connectors.

**How it showed.** A reader was cut off. Its standby acted on three diffs, acknowledged them, and ended. The first returned, and was given those diffs under a higher lease number, which passes a target's fence.

**The cause.** The registry granted a new lease to an outdated `lease_number` if none lasted just then, and the clients went on from their own cursors.

**The fix.** It is refused if a later lease has been taken. That is a new kind of entry, because old ones must keep their effect in a replay.

**The test.** `tests/system/subscriptions/test_a_reader_that_has_lost_its_lease_is_refused.py`.
