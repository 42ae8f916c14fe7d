# Bug 1187: a restore at a time that stood lacked confirmed writes

**Found by.** An independent test of the archive's fixes.

**How it showed.** After the clocks were set back, `restore --at` with the time of `status` succeeded without the writes that a paused archiver lacked.

**The cause.** A time counted as reached once the last archived cut had it, though later cuts had it too.

**The fix.** It does not if two records have had it, or if it is still ahead of the reader's clock. Errors then name the cut's cursor, which is reached. Never taking a bare time for the last cut would have broken restoring the time that `restore` prints.

**What was left.** If the archive ended within a record of the correction and was read after that time had passed, nothing showed that it stood. No reader can mend that:
the archive may end with the last cut before the correction, and is then the same, byte for byte, as that of a cluster which died there.

**The second fix.** So the time no longer stands. While the clocks are not past the last cut's time, the leader gives each cut a millisecond more, and the time that `status` shows after a write is one that the archive has not reached.
It gains one millisecond in two at most, as a batch of `alone` transactions takes thousands of cuts a second and would carry it off. Such an entry has the clocks' reading in a further field, by which `stale` goes.
To count in the state machine would have spared that field, but the archiver works out a record's time from the entries alone.

**The cost.** The clocks catch up later: by 2% of the correction at twenty cuts a second, and at worst in twice the time. Such an entry is 9 bytes longer. Cuts within two milliseconds may still share a time, as they may under right clocks.
Archives of earlier versions have only the first fix, and for the reason above can have no other.

**The tests.** `tests/system/archive/test_a_restore_at_a_time_that_stands_has_the_writes_before_it.py`, and `a_clock_that_was_set_back_catches_up…` in `sequencer/src/clocks.rs`.
