# Bug 1184: a copy whose archiver started first took the original's note

**Found by.** An independent test of the archive's fixes.

**How it showed.** The original left `status`, lost its hold and got a gap.

**The cause.** Another place passed for the same archive if this one had the record that its note names. Every copy of a stopped archive has.

**The fix.** An archiver first adds a record, and then looks for that at the other place. If that has its own last record and lacks the new one, it is another archive.

**The cost.** An archiver reads the other place, if that is a folder or at its own endpoint. An original that it cannot read, on another machine or at another endpoint, still passes for an archive that has moved.

**No fix is possible for that.** An archive that has been moved and a copy whose original is out of reach have the same bytes, and their archivers see the same: the test of the rest only renames the original.
To keep both notes would leave one that lags for ever after each move, with its alert and its hold.

**The tests.** `tests/system/archive/test_a_copy_that_starts_first_leaves_the_original_its_hold.py`.
