# Bug 1016: a clock that was ahead for a moment ended the hold for an archive

**Found by.** A search for the siblings of bug 1015.

**How it showed.** The clocks were two hours ahead for 3 s while the archiver was down. The floor passed the archive's last cut, which left a gap.

**The cause.** The hold was a difference of two cuts' times. Likewise `--keep` deleted at once what such a leap made look old, if the archiver's clock leapt too.

**The fix.** The hold goes by the [steady time](../steady-time.md). `--keep` is about times of the calendar, so it still reads the clocks, but believes a leap of the archiver's only once that has lasted for an hour or two.

**The cost.** After a clock that was behind is corrected, pruning catches up that much later.

**The tests.** `tests/system/archive/test_clocks.py`, and that of `control/src/archives.rs`.
