# Bug 1187: a restore at a time that stood lacked confirmed writes

**Found by.** An independent test of the archive's fixes.

**How it showed.** After the clocks were set back, `restore --at` with the time of `status` succeeded without the writes that a paused archiver lacked.

**The cause.** A time counted as reached once the last archived cut had it, though later cuts had it too.

**The fix.** It does not if two records have had it, or if it is still ahead of the reader's clock. Errors then name the cut's cursor, which is reached. Never taking a bare time for the last cut would have broken restoring the time that `restore` prints.

**The cost.** While the time stands, `--at` needs a cursor. If the archive ends within a record of the correction and is read after that time has passed, nothing shows that it stood.

**The tests.** `tests/system/archive/test_a_restore_at_a_time_that_stands_has_the_writes_before_it.py`.
