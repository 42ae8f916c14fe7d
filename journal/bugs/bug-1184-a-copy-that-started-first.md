# Bug 1184: a copy whose archiver started first took the original's note

**Found by.** An independent test of the archive's fixes.

**How it showed.** The original left `status`, lost its hold and got a gap.

**The cause.** Another place passed for the same archive if this one had the record that its note names. Every copy of a stopped archive has.

**The fix.** An archiver first adds a record, and then looks for that at the other place. If that has its own last record and lacks the new one, it is another archive.

**The cost.** An archiver reads the other place, if that is a folder or at its own endpoint. An original that it cannot read, on another machine or at another endpoint, still passes for an archive that has moved.

**The tests.** `tests/system/archive/test_a_copy_that_starts_first_leaves_the_original_its_hold.py`.
