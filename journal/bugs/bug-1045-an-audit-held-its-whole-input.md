# Bug 1045: an audit held its whole input

**How it showed.** A program with a `memory` of 16 MiB read only the ids of 300 MB of documents. A load took its process to 33 MiB, and an audit to 348 MiB.

**Found by** an independent test of version 0.8.0.

**The cause.** An audit gathered its inputs' snapshots in a list until the last had come. A load spills beyond an eighth of `memory`.

**The fix.** Both use one [tally that spills](../a-tally-that-spills.md), with the same limit. The audit's job counts the rows a part at a time.

**The cost.** An audit of a large input writes that to the disk once, as a load does. Without room it is given up, like one that fails for any other reason.

**The test.** `tests/system/memory/test_an_audit_takes_no_more_memory_than_a_load.py`.
