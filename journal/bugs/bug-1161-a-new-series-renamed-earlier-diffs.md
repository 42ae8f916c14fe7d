# Bug 1161: a new series gave earlier diffs new ids

**Found by** an independent test of the fix of bug 1005.

**How it showed.** A sink was killed at the first part of a large diff. Its standby sent the two small diffs before that under new ids, and the receiver acted twice.

**The cause.** The series rose while those were not yet acknowledged. It was never released.

**The fix.** The sink acknowledges first.

**The test.** `tests/system/sinks/test_a_diff_before_a_large_one_keeps_its_id.py`.
