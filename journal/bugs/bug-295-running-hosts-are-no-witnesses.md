# Bug 295: hosts that had served later writes were no witnesses

**Found by** an independent test of the logs.

**How it showed.** One log host was down while the volumes of the other two got snapshots. Five writes were confirmed, and a fifth host served them. The two went back, and started with the third.
Position 2 was confirmed again, and the fifth host answered without the five rows.

**The cause.** Only log servers testified in the roll call. A gateway that found its cuts undone started afresh, and told nobody.

**The fix.** Every host keeps the latest cut that it has seen, and the cut log's servers [ask each for it](../hosts-as-witnesses.md). That page has the cost.

**The test.** `test_logs_that_are_behind_what_a_host_has_served_wait_for_their_latest_folders` in `tests/system/history/test_hosts_as_witnesses.py`.

**An independent test of the fix** lost the same writes with a witness whose disk took over 2 s as it started. `up` gave up on the read, and testified that it had seen no cut. A read that failed counted as no cut too.
A host now testifies on a link only after a read has succeeded that began after the server had spoken on it. Nor is a file that cannot be read overwritten with what may be an earlier cut.
So the servers wait for a host whose disk hangs, as for one that is down. A file that can be read but is damaged still counts as lost, as no wait would mend it.
The test is `tests/system/history/test_a_witness_with_a_failing_disk.py`.
