# Bug 57: a held source filled the disk, and could not be released

**Found by.** The review of 0.2.0.

**How it showed.** One producer paused after a `continued` write while another went on. The disk fell below its low watermark, and from then on the write that would
have released the source was refused, as were all others.

**The cause.** The floor frees nothing beyond a hold, and admission treated every write alike.

**The fix.** Another's write of rows to a held source is admitted only if the whole hold would fit once more, which leaves about two thirds of the room to the holder
and the other sources. A write without rows is exempt, as it may be what lets a feed go on. The write that ends a holder's transaction needs only the room to publish it:
it may use the low watermark and what is reserved for compactions. So a disk that an earlier version has filled this way recovers too.

**The cost.** Others' writes to a source with a large hold get `503` sooner. Before format 8 a leader knows only its followers' available space, and judges a release by that.

**The tests.** `what_others_write_to_a_held_source_leaves_room_for_its_holder_and_for_other_sources` and
`the_write_that_releases_a_source_is_taken_below_the_low_watermark`, in `log/tests/logs/admission.rs`.

**A later attack on the fix** found that only the disk bounded a hold, while every replica also keeps in memory all that waits for a cut. With large disks, a holder that had died would
have run all three out of memory, and again at each start. Others may now write 1 GiB to a held source, and then get `503` (`log/src/replica/holds.rs`). The count follows from the log, so
it outlasts a change of leader. The test is `only_so_much_waits_behind_a_hold_and_it_can_still_be_ended`. A holder's own parts are still bounded only by the disk.
