# Bug 292: a checkpoint left a full segment open

**Found by** an independent test of the logs, with no fault.

**How it showed.** In a source that had had 524,288 small rows, a confirmed delete was ignored, or a key got two rows. Or the delete ended all three log servers, again at each start.
Refilling a replica of such a source ended the other two.

**Cause.** A row's id is its segment's number times 524,288, plus its place. Only an append closed a full segment. A checkpoint also ends a block, and if that was the last, the segment stayed
open. The test for a full one used `==`, so it then grew to 32 MiB. Its further rows had the ids of the next segment, and a lookup read another row or none. A chunk's number in a transfer overflowed in the same way.
The tests had shrunk the limit in bytes and not that in blocks, and so never reached the second.

**Fix.** An append asks whether the segment is full before it adds a row, so it no longer matters what ended the block. Both packed numbers assert their ranges. The two limits shrink together.

What 0.6.0 has stored is repaired as far as any file tells:

| what a folder has | what a start does |
|---|---|
| an oversized segment in a checkpoint | It drops the checkpoint and replays the entries, so their deletes take effect. It logs an error, as subscribers may hold those rows. |
| one in the snapshot | It copies the rows into new segments, lists the hidden ones in `suspect-rows.source-NAME.jsonl`, and logs an error. |
| hidden rows of a relation that was cleared | It drops them if the table's count is reached without them, and lists them. |
| rows that such a clearing struck | It puts them back if they are as many as their table lacks. Otherwise it lists them as missing, and logs how many are. |
| two rows of one key, also in a backup | It keeps the later, and lists the other. A hidden row is always the earlier. In a backup only the order tells, which is wrong if a segment's number was used again. |
| other rows than another replica | It serves none, and is [refilled](comparing-replicas.md). |

A delete that all three ignored, and whose entry is compacted, has left no trace. No program can tell its row from one that nobody deleted, so `test_a_delete_that_all_replicas_ignored_takes_effect_though_its_entry_is_compacted` is expected to fail. The row is among those listed. A backup does not say which rows were hidden, so there it is not even listed.
A repair makes no diff, since it changes the past. [The upgrade's steps](../docs/upgrading.md#rows-that-060-failed-to-delete) cover all three.

**What an independent test of the first repair found.**

- *It lost confirmed rows in silence:* 10 of 100. When 0.6.0 cleared a relation with hidden rows, it marked the rows with the same ids as dead, of whatever relation. The snapshot's digest showed it,
  and the repair excused any digest where a segment was oversized. The tables' counts stay right through a clearing, and a dead row stays in its file, so `heap/repair.rs` now finds those rows.
  If some at those ids were rightly deleted, the counts do not tell which. To put all back could revive thousands for one, so they are only listed. A replica that lacks rows is outvoted by one that does not.
  A file with no live row was deleted, and then only the number is logged. `recover` makes the same repair, and now reports it.
- *No replica could be refilled from such a snapshot.* It was sent as plain rows, so the receiver knew of no excuse, and died at each start. Hidden rows now travel in pages of their own, with the dead rows
  at their ids, and the receiver makes the same repair. To rewrite the snapshot first would have needed room on the disk, and left the receiver unsuspected.
- *A crash at the upgrade undid a delete.* Two suspects confirmed each other while the sound third was down, and then outvoted it. A suspect now waits for both mates, or for a sound one that agrees.

**Cost.** None for a write. A start probes the index once more for each row. A source with two suspect replicas is not served until the third is up.

**Tests.** `tests/system/disks/test_files_of_rows.py`, with four folders and a backup that 0.6.0 wrote; and `a_checkpoint_a_compaction_and_a_restart_may_come_anywhere_near_the_end_of_a_segment` in `heap/tests.rs`.
[The other thresholds](thresholds-of-storage.md) were searched for the same mistake.

**`recover` could miss a repair.** `test_recover_says_that_rows_are_missing` failed once. By reading, the finding came only from the old snapshot, which a refill or a compaction replaces. A repair now also writes its count beside its list, and `recover` reads that.
