# Bug 397: a tenure went back with the clock

**Who found it.** The simulation, at seeds 770803751 of `--causes` and 770703789 of `--trimming` on 0885b619.

**How it showed.** A log server with a sound disk stopped with "another process has started as this log server since this one did". Its folder then counted as outdated. Another disk really was old, so the logs stopped for good.

**The cause.** A tenure's number is the wall clock's, or one more than the mates know. With a clock that had gone back, and mates that had yet to hear of the last process, two processes took the same number,
and the earlier won by its nonce. Pairs had no part in it.

**The fix.** The number is also above that of the folder's own last tenure. It costs nothing.

**The test.** `log/tests/logs/tenures.rs` failed before the fix, and both seeds pass with it. It has not been tried on real processes, as that takes a clock of their own.
