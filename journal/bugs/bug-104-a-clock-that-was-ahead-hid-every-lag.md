# Bug 104: a clock that was ahead for a moment set every lag to zero

**Found by.** The review of 0.2.0.

**How it showed.** The clock was an hour ahead for three seconds. For the next hour a stalled program was `healthy` with a lag of 0, and backpressure was off.
The leap itself gave a node that was one cut behind a lag of an hour.

**The cause.** A lag was the difference between two cuts' `time`s, which never go back, and so leap and then stand still.

**The fix.** Each log server corrects that difference by its monotonic clock (`log/src/cut_clock.rs`). A step at which `time` stands still counts for as long as the server
waited for it, and one of over a second counts for more only if the server waited as long. Backpressure, rollouts, moves and `status` all go by this one lag. The length of a
failed program's gap does too, and the histogram of diffs' delays leaves out cuts whose time lies ahead, which it counted as 0.

A log server that starts while `time` stands still receives the earlier cuts at once, and counts each as 5 ms. It understates the lags that began before its start.

**The cost.** None in speed or format. While `time` stands still, a log server keeps 16 more bytes a cut, in pages on disk.

**The tests.** `a_clock_that_was_ahead_for_a_moment…` in `log/tests/logs/floor.rs`, and those of `cut_clock.rs`.
