# Bug 423: a sink does not acknowledge the cursor that it finds

**Found by** a search for more of bug 422.

**How it showed.** A sink was killed just after a commit, and the next diff was held. Its successor waited for longer than the retention. At its next connection the target's cursor was gone, so only a snapshot could go on.

**The cause.** A sink acknowledged only the events that it had applied itself.

**The fix.** It acknowledges the target's cursor as soon as a gateway has accepted that.

**The cost.** None: that goes with a renewal of the lease.

**The test.** `tests/system/sinks/test_a_sink_acknowledges_the_cursor_that_it_finds.py`. It failed before the fix, and passes with it.
