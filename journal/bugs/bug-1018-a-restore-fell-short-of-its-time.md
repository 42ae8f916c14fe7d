# Bug 1018: `restore --at` fell short of its time without a word

**Found by.** An independent test of the archive.

**How it showed.** The archiver was paused. A restore of a later time succeeded with an earlier cut, and ended the run, so the missing writes could never be added.

**The cause.** The restore ignored whether the replay had reached the time.

**The fix.** It waits for a recent time as `ask` does, and otherwise fails before it writes anything, naming the last time. Both now wait until the archive has passed the time, as another cut may share it.

**The cost.** A script that names a time beyond the archive's end must leave out `--at`.

**The tests.** `tests/system/archive/test_runbook.py`.
