# Bug 1017: a restart of a host ended the hold for an archive

**Found by.** An independent test of the archive.

**How it showed.** With the archiver down, about one restart in five let the floor pass the archive's last cut.

**The cause.** `up` reported 0 free bytes until it had measured its disk, and history is not held on a full disk.

**The fix.** It reports that it does not know. That ends no hold, and no log server moves to such a host, as before.

**The cost.** None.

**The tests.** `test_history_is_held_through_restarts_of_the_hosts` in `tests/system/archive/test_runbook.py`. It depends on a race.
