# Bug 180: a saved hold kept the floor for the old retention

**How it showed.** After a client had resumed under `--retention 1h`, a restart with `--retention 2s` left the floor standing for the rest of that hour.

**Found by.** A tester of the fix of bug 84, which had brought it.

**The cause.** A hold was capped at the retention when it was made, and not when it was read back.

**The fix.** It is capped then too.

**The cost.** None.

**The test.** `a_hold_ends_within_a_retention_that_has_been_lowered` in `log/src/cutter/ages.rs`.
