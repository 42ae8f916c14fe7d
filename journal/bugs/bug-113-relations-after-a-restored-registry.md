# Bug 113: a new relation got the rows of one that a restore had undone

**Found by.** A developer, by reading.

## How it showed
It was found by reading, beside [bug 15](bug-15-restored-cut-log.md). The registry is put back from before an `apply` that added a relation, and the sources are not.
The next relation that is added has the first one's rows.

## The cause
Rows name their relation by an index, which only the catalog explains. The catalog that had gone back gave it out again.

## The fix
Each log server's folder records its sources' relations. If the catalog lacks one that has rows, the source's leader puts it back as a removed relation, so that the
same network finds its rows again and another gets a new index. If the index is taken by then, the server stops, deletes nothing, and says what to do.

## What it cost
One more small file in the folder, which is synced when a source's relations change. No format changes.

## The test
`a_relation_that_a_restored_registry_has_lost_gives_its_rows_to_no_other`, in `crates/cli/tests/cluster/folders.rs`.

## A later attack on the fix
- **A whole source was lost, and the same network applied again.** Relations that had come in two revisions got other indexes in one, so three log servers stopped, with all
  their sources. The catalog is now given a lost source's relations, in a new field, and the source begins with them if it is added. So it cannot come back with other columns.
  The test is `a_source_that_a_restored_registry_has_lost_comes_back_with_its_relations_in_their_places`.
- **Before such a server stopped,** it published the old rows and acknowledged writes, at each restart. It now does neither.
- **Its advice did not work** while the write-ahead log had the rows. It now names the file that discards those too.
  The test of both is `rows_whose_index_another_relation_has_taken_stop_their_source_until_it_is_begun_anew`, in `crates/log/tests/logs/restores.rs`.

## A relation without rows gave its index away
Only relations that had rows were put back. But the log's entries, a held state and an empty table with its key go by the index too. So after the next `apply` the log read a write to `allow`
as one to `deny`; an answer had a row that a `continued` write had deleted; and a new relation got the old one's key, by which acknowledged rows replaced one another, or all three servers panicked.
And a server that had missed all that was sent the later relation's rows, took them for the earlier one's, and stopped at every start. Testers found the first three.

Now every relation that has been in force is put back, rows or not, by any server that has recorded it, in one step with the lost sources. That needs no verified leader.
A relation that a server has only seen staged is still put back only if it has rows: it may have been discarded, and its name be at another index by now.
The cost is that the name of an undone relation cannot come back with other columns, even if nothing was ever written to it.
The tests are `tests/bugs/113_emptied_*`, `113_relation_emptied_*` and `113_empty_undone_*`, and one in `lost.rs`.

## A folder from an undone history
An index can still be given out again if the servers that [agree](bug-201-lost-sources-come-back-on-other-servers.md) never knew the relation, as when they were put back too. The third is then refilled with the later relation's rows.
Since format 9 it asks its mates what they have recorded (`log/src/relation_record/doubt.rs`), and goes on if both have the later. The word of one would not do, as that may just have missed the earlier relation.
And a replica is judged only once it has applied its log: a mate's word could verify it before that, and it then found no rows where there were some.

That costs two messages at each tick while in doubt. A real conflict stops the server 2 s later, and only once both mates have answered. Meanwhile it neither publishes that source nor takes its writes.
Before format 9 it stops at once. The test is `tests/bugs/113_folder_of_an_undone_history_*`.

**Still open.** The stop before format 9 is shown by `tests/bugs/open/113_folder_of_an_undone_history_before_format_9.py`, which is expected to fail.

## The registry is put back to while a relation was staged
The revision had then been refused and sent again, so the relation's rows were at the next index. The staged one committed by itself, with the name at the earlier index. Answers lacked the
acknowledged rows, and the source's servers stopped at every start. A tester found that.

A staged revision that has the index or the name of a lost relation is now discarded, in the step that puts that back (`topology/src/catalog/lost.rs`). So that it does not commit first, the rollout waits until two of the
three servers of each source that gets a relation [agree](bug-201-lost-sources-come-back-on-other-servers.md) with the table, as it is or as it was before the staging. And a replica also withholds
rows whose relation's name the catalog has at another index.

The cost is that such a revision waits, and is refused at its timeout, if two of those servers go down after it was staged. A server that has missed a discard and the next staging neither publishes
that source nor takes its writes until it is verified. The tests are `tests/bugs/113_registry_put_back_to_a_staging_that_was_refused.py`, and two in `lost.rs`. None shows the wait or the withholding alone.
