# Bug 497: `scale` removed the only live gateway

**Found by** an independent test of the operator's tools.

**How it showed.** `scale --gateways 1`, just after the host of one of two gateways had died, kept the dead one.

**The cause.** A gateway was removed after 2 s, but a report counts as fresh for 3 s.

**The fix.** Once a removal is due, each gateway has to report anew, or fall silent, before one is chosen.

**The cost.** Each removal waits for a round of reports.

**The test.** `tests/system/hosts/test_scale_keeps_a_live_gateway.py`. It failed before the fix, and passes with it.
