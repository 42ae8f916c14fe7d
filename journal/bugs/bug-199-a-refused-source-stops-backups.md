# Bug 199: A source that was refused stopped backups

**How it showed.** With one host of three down, an `apply` that added a source timed out, and one without it was taken. Every backup then failed until the host was back.

**Found by.** A tester of the operator's tools.

**The cause.** The discarded source keeps its log, which cannot begin without its third replica. A backup waited for a leader of every log.

**The fix.** A backup leaves out the log of a source that was only staged and is at position 0, and a restore begins that log anew. If such sources are the last, the header counts fewer, which every
version reads. Since format 9, one before others has no pages. A restored registry can leave such a source with writes, and then it is saved as before. If it gets its first during the backup, the check of the file fails.

**The cost.** A new form of a backup, in format 9. Before that is in force, a backup still waits for such a log if a later source was added meanwhile, which takes a second set of log servers for sources.

**The test.** `tests/bugs/199_*.py`, which restores a backup of each form, and applies the source again.

**Still open** before format 9. `tests/bugs/open/199_a_refused_source_stops_backups_before_format_9.py` shows it, and is expected to fail.
Since [bug 201](bug-201-lost-sources-come-back-on-other-servers.md), a new source needs the word of every log server before format 10, so the script's later one waited for the host that is down. It now stages both sources in the `apply` that is refused,
and then applies the second alone, which needs only that one's servers.

**Since format 10** no earlier build is talked to, so this has ended, and its code and tests are gone: see [one spoken format](../one-spoken-format.md).
