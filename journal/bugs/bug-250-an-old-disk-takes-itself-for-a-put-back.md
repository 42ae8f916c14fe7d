# Bug 250: an old disk that has heard both hosts that were left takes itself for a put-back

**How it showed.** Two first hosts died within seconds of each other's move. After a loss of power all started again, the third on a folder from before the moves. It heard all three first places for a moment, and from then on followed no call.
Nothing was served, and nothing was lost. 0.5.0 does not have it, as there a log server took any moves for news, which was bug 213.

**Found by.** A tester of the core.

**The cause.** To have heard all three replicas at their old places, after the moves, is what shows a host that it was put back. That comes before the terms, which here prove that nothing has gone on.

**The fix.** None has been tried, and **the bug is open**. To let the terms come first would mend it. But a put-back can acknowledge writes with two replicas, before the third has an entry of the new term.
If that one were then alone with the later hosts, it would follow them, and those writes would be lost. The way on is to stop the hosts that were left, and start the third on an empty folder, which a tester has tried.

**The cost.** None.

**The test.** `tests/bugs/open/250_*.py` is expected to fail. It has a race, and does so in about one run of three.

**Since then.** The fix and the scripts that are named above were never released. They were dropped for the designs that remove this bug's root: one spoken format, explicit founding, and a history that never goes back.

**Ended** in 0.6.0 by [explicit founding](../founding.md). What is told above is how it was until then.
