# A new relation got the rows of one that a restore had undone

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
