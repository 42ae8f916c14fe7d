# Bug 99: the advice of an interrupted `rollback` undid it

**Found by.** The review of 0.2.0.

**How it showed.** A `rollback` lost the cluster and said to run it again. The cluster had completed it by then, so the second put the bad rules back.

**The cause.** It shared its advice with `apply`, which names its network and so is safe to repeat. A rollback is relative to the present revision.

**The fix.** It names the revision that it began from, and says to repeat it only while that is in force and none is staged. Both commands also say so if the first request gets no answer.

**The cost.** None.

**The test.** `a_rollback_that_loses_the_cluster_does_not_say_to_run_it_again` in `cli/tests/cluster/revisions.rs`.
