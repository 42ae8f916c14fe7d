# Bug 1231: the cursor of a replaced notice released everything before it

**Found by** an independent test of the fix of 1102.

**How it showed.** A reader was held at a merged diff of ten rows. The evaluators were rebuilt, and it was then held at one of the parts, a delete of 1,000 rows. Releasing the first notice by its cursor alone let that delete go.

**The cause.** A subscription forgot a held diff once another took its place. A cursor of no held diff releases all up to it.

**The fix.** A subscription remembers the last sixteen notices that were replaced, crowded out or forgotten, until its acknowledged cursor passes them. The cursor of one releases that diff alone.

**The test.** `test_the_cursor_of_a_merged_notice_frees_none_of_its_parts.py`, and the unit tests of `holds.rs`.
