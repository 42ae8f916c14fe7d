# Bug 1476: a read paid for a table of all members

**Found by** an independent test of the fix of [1050](bug-1050-elements-were-paired-with-every-row.md). No release had it.

**How it showed.** A read wanted two ports near the front of each of many long arrays. 0.8.0 answered it, and now it exceeded its work or its memory.

**The cause.** At its second meeting with a document, a read worked out all the members, though it would have stopped at the first that fits. It was charged for each entry.

**The fix.** The table is filled only as far as the read goes, and for no more work than that takes without it. It counts against no quota. Once its room is full, the further members are gone through one by one.

**The cost.** A read may briefly take 16 MiB and a quarter of its memory beyond that.

**The test.** `tests/system/reads/test_a_read_that_finds_a_member_early_builds_no_table.py`.
