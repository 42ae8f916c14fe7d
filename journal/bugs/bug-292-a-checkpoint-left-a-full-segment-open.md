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
| other rows than another replica | It serves none, and is [refilled](../comparing-replicas.md). |

A delete that all three ignored, and whose entry is compacted, has left no trace. No program can tell its row from one that nobody deleted, so `test_a_delete_that_all_replicas_ignored_takes_effect_though_its_entry_is_compacted` is expected to fail. The row is among those listed. A backup does not say which rows were hidden, so there it is not even listed.
A repair makes no diff, since it changes the past. [The upgrade's steps](../../docs/upgrading.md#rows-that-060-failed-to-delete) cover all three.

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
[The other thresholds](../thresholds-of-storage.md) were searched for the same mistake.

**`recover` could miss a repair.** `test_recover_says_that_rows_are_missing` failed once. By reading, the finding came only from the old snapshot, which a refill or a compaction replaces. A repair now also writes its count beside its list, and `recover` reads that.

## A repair begins an epoch

**The problem.** 0.7.0 repaired rows in silence. A subscriber that resumed kept a row whose delete had been applied again, for ever, and only a step of the upgrade said so. Likewise for what was derived from a replica that was later outvoted.

**The fix.** The replica withholds its stream, and names the epoch to the cut log's servers in its gossip. Their leader begins another, as a restore does. Positions and their marks stay. See `replica/repairs.rs`.

The hard part was to do that once, and only if needed. Three replicas repair at different times, a restart or a refill repairs the same snapshot again, and so does a restored backup.

| option | why not |
|---|---|
| Publish the difference as a diff. | The rows that were served are not known: each evaluator read one replica, and derived data is discarded by an upgrade. |
| Begin an epoch at every upgrade from format 10, or for every oversized segment. | Most such repairs change nothing, and all cursors would go. |
| Each replica ends the epoch that it first hears of after its repair. | A slow replica, a second source or a refill would end the next epoch too. |
| It ends the epoch that its checkpoint's manifest names. | A snapshot that 0.6.0 was sent or restored has none. |
| **It ends an epoch only if 0.6.0 has taken a cut in it, which has the first entry that differs.** | The cut log already knew its last cut before format 11. Its leader now tells the other servers. |

What differs is found once, at the first start, before the suspect checkpoints are dropped. Either loading a state drops or puts back rows, or a replay finds the first entry that removes a hidden row. The index is kept in the name of an empty file.
A delete that ended 0.6.0's servers is in no cut of that version, so it comes as an ordinary diff, and costs no cursor.

| the folder | what happens |
|---|---|
| of format 9 or earlier | It has no segments, and nothing is repaired. |
| opened by 0.7.0, still with the oversized snapshot | It is examined as any other. |
| repaired and compacted by 0.7.0, with its list | Nothing says whether rows changed, so the epoch ends, once. |
| the same, and the operator has removed the list | Nothing. Those steps had told them to start from a snapshot. |
| a restored backup | Its epoch has no cut of 0.6.0, and the rows are repaired before they are served. |
| an outvoted replica | It also ends the last epoch in which it has served, whatever the version, and gives up its rows only after that. |

With slow syncs, a subscriber that resumed just after the start got `200`, as the new epoch was some ticks away. The cut log's leader now confirms no cursor while a repair is pending at its own server.
With the source on other servers such a stream still opens, gets nothing of that source, and ends with the epoch.

**The cost.** All cursors go, also those of queries that do not read that source. The first start of a folder with an oversized segment loads the source twice more or so. If only some replicas were wrong, a sound one serves the old epoch until they have said so.

**The tests.** `tests/system/disks/test_a_repair_begins_a_history.py`, with one more folder of 0.6.0, and `a_replica_that_may_have_served_other_rows_ends_its_epoch_once_and_is_refilled`, which gives a replica the volume of a twin from the same seed.
