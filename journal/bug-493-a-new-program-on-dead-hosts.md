# Bug 493: `apply` put a new program on dead hosts

**Found by** an independent test of the operator's tools.

**How it showed.** With two of five hosts down, both copies of a new program were put there, and the revision timed out.

**The cause.** A new program went to the least loaded hosts, up or not. Nothing is moved while a quarter of the hosts are silent.

**The fix.** It goes to hosts that are heard, if there is one for each copy. A revision that is staged again keeps to the hosts that it had. The cost: a host that was briefly silent gets no share of the new programs.

**The test.** `tests/system/revisions/test_a_new_program_is_not_placed_on_dead_hosts.py`, which failed before the fix.

**What is not settled.** The test at first left out the reproduction's wait of 8 s after the crash, and then failed once with the same timeout. The cause was not established. An independent test saw an `apply` 2 s after a crash put a copy on the dead host, so the bug probably remains within those seconds.
