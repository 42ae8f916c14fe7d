# Bug 332: short attempts hid a deadlock

**Found by** an independent test of 0.6.0.

**How it showed.** The holders of two sources followed each other, and gave each attempt up after 5 s. Neither got `409 deadlock` in 71 s, and both sources stayed held.

**The cause.** A gateway looks for a deadlock when a write has waited for 30 s in vain, and each attempt began that wait anew.

**The fix.** The leader already remembers what each holder follows. It now remembers since when, so all attempts share one wait.
To look for the cycle sooner at the gateway would refuse a write that still waits at the log, and might yet be applied.

**The cost.** After those 30 s, a holder's further attempts for the same positions are refused at once, until the positions are reached.

**The test.** `tests/system/gateways/test_deadlock.py`, which was an expected failure before.

**A test of the fix** found that a holder's pipelined writes replaced each other's wait. The leader now keeps one for each `seq` of the holder's pipeline, up to 16. A write replaces that of its own `seq`, and ends those that it counts as answered. One of another pipeline, or of none, ends all. A second test found a false `deadlock` from a write that had been given up, so one that follows other positions than the one that it replaces also ends those behind it.
`test_a_holder_that_pipelines_is_told_of_a_deadlock.py` was an expected failure before that. It is slow, so `log/src/replica/holds.rs` has a quick test too.
