# Bug 1120: a backup after a restore killed the log servers in turn

**Found by.** An independent test of the limits.

**How it showed.** Under a limit of 300 MiB, a cluster with 300 MB of rows was restored and then backed up. The source's leader ran out of memory, and then each next one. An archiver asks for such a backup unprompted.

**The cause.** A backup replays the log from its last checkpoint into a heap that had no files. A checkpoint only names its rows. But those of a portable snapshot, which a restore or a refill leaves, were all copied into memory,
and so were those of the entries since, which may be a whole transaction in parts. The first checkpoint after a restore came only after up to a minute, as the snapshot did not count as something to replay.

**The fix.** The replay has a scratch heap, which writes its new rows to files without names, 16 MiB at a time, and leaves the last 16 MiB of the disk alone. What finds no room stays in memory, so a full disk refuses no backup.
And a portable snapshot counts towards the next checkpoint as entries do, so one is taken within seconds. From then on a backup copies nothing. The search for rows that 0.6.0 hid has a scratch heap too.

Reading rows in place from the snapshot's pages would need no disk at all. It was not built: each lookup would decompress 256 KiB, and it does nothing for entries.

**The cost.** A backup of such a cut writes the rows once more, for which the disk's reserve has room. If something else has filled the disk before that checkpoint, the rows still take memory.

**The tests.** `tests/system/memory/test_a_backup_holds_no_source_in_memory.py`, and `a_scratch_heap_has_its_rows_in_files_without_names_as_far_as_the_disk_has_room` in `log/src/heap/tests.rs`.
