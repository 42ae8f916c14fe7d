# Bug 371: a runaway's trial kept other tenants from returning

**Who found it.** A test of bug 334, which once took 98 s in place of 10.

**How it showed.** A tenant whose rows take over half a second from scratch did not return until the trial of a runaway had run out of work. That takes minutes, and the runaway could be its own, since corrected.

**The cause.** A short trial gets more time as the long one goes on. But one that had been cut short was repeated only if its rows changed, or the long one ended.

**The fix.** It is repeated while there is a long one.

**The cost.** Beside two runaways, a copy's second thread for trials is busy half the time, and more with more of them.

**The test.** `test_the_trial_of_a_runaway_does_not_keep_another_tenant_from_returning`. Before the fix, the tenant had not returned after 200 s.
