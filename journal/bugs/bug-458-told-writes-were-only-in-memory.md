# Bug 458: the cut log's servers forgot the writes that they were told of

**Found by** an independent test of the witnesses.

**How it showed.** A held source's own host confirmed three writes, and told the cut log's servers. The source's hosts were reverted, and the others restarted on their own disks. Position 3 was confirmed again.

**The cause.** Those servers kept what they were told only in memory.

**The fix.** Each appends the writes of other sets to `recent-writes` as it hears of them, in the two files by turns that also keep a source's server's latest cut. Another thread syncs that at each tick, and nothing waits for it.

**The cost.** In a cluster of several sets, one append for each poll with such news, and up to ten syncs a second beside the cut log's. It was not measured.

**The test.** `test_a_write_counts_though_its_host_goes_back_too_and_all_others_restart` in `tests/system/history/test_writes_that_no_cut_names.py` failed before the fix.
The test of the report of a lost write now removes those files too, as the cluster would otherwise not go on.
