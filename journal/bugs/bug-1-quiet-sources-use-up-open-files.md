# Bug 1: a quiet source used up the open files

**Found by.** The review of 0.2.0.

**How it showed.** With 24 sources that were loaded once and a limit of 1,024 files, every log server died of `Too many open files` within a minute, and again at each start.

**The cause.** A stream closed its segment at each step of the floor, and each segment is an open file until it is compacted. A compaction needs deltas of a sixteenth of the snapshot,
and a quiet stream's are one empty block each. Each start also began a new segment, of every stream and of every log's archive.

**The fix.** A step of the floor closes a segment only if that alone is worth a compaction. Recovery joins a stream's small segments as it reads them, so a folder that has too many
starts. An archive goes on in its last segment. `up` now counts 24 files for each log of a server in the limit that it asks for.

**The cost.** Up to a sixteenth of a snapshot's size more on disk. A start that joins segments syncs the file that it adds to. `up` refuses some low limits that it used to take.

**The test.** `a_quiet_log_gains_no_files_as_the_floor_rises` and `…_as_its_servers_restart` in `log/tests/logs/files.rs`, and `recovery_joins_small_segments_and_keeps_their_deltas` in `stream/src/stream.rs`.

**A later attack on the fix** found that only a stream's segments were joined. A folder of 0.2.0 that many restarts had given too many archives would still not start.
Recovery now joins small ones of those too, durably, once a log has twelve (`recovery_joins_many_small_segments…` in `log/src/storage/archive.rs`). Each join takes two syncs.
