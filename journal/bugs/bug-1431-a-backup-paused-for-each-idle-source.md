# Bug 1431: a backup paused for each idle source

**Found by** an independent test of the backups.

**How it showed.** A backup took 55 ms for each source, however few rows that had.

**The cause.** A leader makes a log's pages on another thread, so the first is never ready when it is asked for. The gateway then paused for 50 ms.

**The fix.** The pause begins at 1 ms, and doubles up to 50 ms.

**The test.** None, as only a time would show it. A backup of 100 idle sources took 5.5 s, and now takes 0.6 to 0.7 s, in three runs each on a busy machine.
