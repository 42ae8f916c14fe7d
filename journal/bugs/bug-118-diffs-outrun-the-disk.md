# Bug 118: one tenant's diffs outran the disk, and took an evaluator to 2 GiB

**Found by.** The developers who mended bugs 69 to 78, or attacked those fixes. Which of them was not recorded.

**How it showed.** A tenant with 16 MiB had an answer of 13 MB, all of which changed at each of 50 cuts a second. The evaluator went from 71 to 1,984 MiB.

**The cause.** Each task added 26 MB to the history, and the evaluator wrote at most 8 MiB of it to the disk before the next. Only `unspilled_bytes` stood in the way. That is
1 GiB, stops all tenants, and does not hold back the cuts that have been ingested.

**The fix.** A tenant whose task has added over 1 MiB, while the history has more in memory than it should, gets no further task until that has been written. The same attack now takes
404 MiB, of which 136 are the history's fixed share.

**The cost.** Such a tenant advances no faster than the disk takes its diffs. It is not held back while the disk is full.

**The test.** `a_tenant_makes_diffs_no_faster_than_they_go_to_the_disk` in `crates/query/tests/query/disk.rs`.
