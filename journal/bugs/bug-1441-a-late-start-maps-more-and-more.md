# Bug 1441: a late start maps more and more (open)

**Found by** an attempt to break the fix of [bug 1330](bug-1330-a-long-text-in-many-rows-killed-a-shard.md), with a cluster that 0.8.0 had left in that bug.

**How it showed.** After the upgrade the program set the tenant aside at its next change, and deleted its 3 GB of rows from the stream. The evaluators started at the latest cut, and under a `ulimit -d` of 2 GiB aborted about a minute later, each time. In one run a copy of the program aborted too, once.

**The cause** is not known. While an evaluator netted those 6 GB of rows of 1 MB in its tally that spills, at most 200 MiB were resident, but its data segment grew steadily by 1 GB. So the allocator seems not to use again, or not to unmap, some of the blocks of that size.

**What was tried.** The fix of [bug 1440](bug-1440-an-arena-took-a-gigabyte-of-the-ulimit.md) gave it another GiB. It still had not come back after 140 s. Next would be to release the allocator's memory between the tally's parts, as a program's load does.

**The test.** `test_a_shard_that_such_a_text_has_killed_returns_after_the_upgrade` in `tests/system/memory/test_a_tenants_long_text_in_many_rows_kills_no_evaluator.py`.
