# Bug 282: a retry got another `history` than its write

**How it showed.** While the cut log was down, a gateway and the source's servers restarted. A retry then got its first position, with a `history` that lacked the epoch. It was a known issue of 0.6.0.

**The cause.** The epoch comes with the cuts. A gateway that has heard none asks the source's leader, which knew it only from the cuts since its own start.

**The fix.** A server without the cut log keeps the epoch beside [its latest cut](bug-331-snapshots-from-the-last-second.md), and answers from that.
The host's witness files were not used: they may be left from an earlier cluster, and a log server's folder is of one.

**The cost.** A few bytes for each cut in that file. A leader whose folder has been refilled during the outage, and so has never heard a cut, still knows no epoch.

**The test.** `test_a_retry_has_the_same_history_at_a_leader_that_has_heard_no_cut` in `tests/system/hosts/test_outages.py`, which was expected to fail until this fix.
