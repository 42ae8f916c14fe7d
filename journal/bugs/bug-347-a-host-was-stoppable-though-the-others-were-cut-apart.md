# Bug 347: a host was stoppable though the others were cut apart

**Found by** an independent test of the operator's tools.

**How it showed.** With the link between two hosts cut, `/stoppable` at the third was `200`. Once that was stopped, no write was taken.

**The cause.** Each replica was judged only by its report to the cut log's leader, which both could reach.

**The fix.** A log server reports the mates with which it has no link, or from which it has had nothing for 2 s. It counts towards a quorum only if it hears the other that would be left.

**The cost.** After a restart, the next host may become stoppable one report later. A cut link still takes about 3 s to show.

**The test.** `tests/system/hosts/test_stoppable_needs_the_other_replicas_to_reach_each_other.py`.
