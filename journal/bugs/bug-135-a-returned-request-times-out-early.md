# Bug 135: a request that a deposed leader gave back timed out early

**Found by.** A developer, while mending other bugs.

**How it showed.** A write without a producer was answered as of unknown outcome a second after a change of leader, though the new leader had it and would have answered.

**The cause.** A former leader gets one second to answer a request that cannot be repeated. When it gave the request back, that deadline stayed.

**The fix.** The request has its caller's deadline again (`log-client/src/client.rs`).

**The cost.** None.

**The test.** `a_write_that_a_deposed_leader_gives_back_has_all_its_time_at_the_next`, in `log/tests/logs/slowness.rs`.
