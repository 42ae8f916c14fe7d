# Bug 1200: any two kills merged diffs

**How it showed.** Evaluators held under half of their 1 GiB, and no allocation failed. They were killed three times before they had caught up. A reader then got one empty merged diff in place of an insert and a delete.

**Found by** an independent test of the fix for [1040](bug-1040-a-storm-killed-a-shard-for-good.md). No release had it.

**The cause.** A process left its note for using a quarter of its memory, and the note counted however the process ended. So did one from before a reload within the process.

**The fix.** A note has a count of ends for lack of memory, and the next process keeps it only if that has risen. The count is the kernel's `oom_kill`, plus the node's aborts: a handler of `SIGABRT` adds a byte to a file in its folder.
A process renews its note when the count rises, as that end was another's. A higher threshold would not do, since a table that doubles fails at a third.

**The cost.** An evaluator reads `/proc/vmstat` every 20 ms until it has caught up. A kill by a tool such as `systemd-oomd` no longer leads to a late start, so that loop takes more memory to end. A reboot may take two more attempts.

**What is left.** A panic counts as an abort. The kernel's count is of the whole host, so a kill counts if another process runs out of memory before the next start. Either has to happen twice. A kill by the kernel was not tested on real processes.

**The tests.** `tests/system/memory/test_an_evaluator_with_memory_to_spare_skips_no_diff.py`, and `no_diff_is_merged_for_other_ends_or_once_there_is_more_memory`, which has a planted bug.
