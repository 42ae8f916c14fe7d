# Bug 453: a later write erased a witness's note

**Found by** a reading of the fix of [bug 417](bug-417-writes-that-no-cut-names.md), and by an independent test of the witnesses.

**How it showed.** A source had gone on without a write, and its witness had not yet been heard. That host's gateway confirmed another write. The loss was then never reported.

**The cause.** A gateway kept one note for each log, and one of another ancestry replaced it, even at a lower entry. A late answer of a former leader could lower it likewise.

**The fix.** It keeps the furthest write of each of a log's last three ancestries. It cannot tell which has gone on, as an ancestry does not say where its branches start. An old note of a sound history stops nothing, like that of a gateway that has been idle.

**The cost.** The file may be three times as large.

**The test.** `test_a_later_write_does_not_erase_the_note_of_one_that_is_lost` in `tests/system/history/test_writes_that_no_cut_names.py` failed before the fix.
