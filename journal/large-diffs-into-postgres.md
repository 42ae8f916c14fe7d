# Large diffs into Postgres

## The problem
A diff of 2.25 million rows took the sink 9 s to insert and 13 s to delete. The aim is 8 s. A table's index is on a hash of its rows, so each row went to a random page of it.

## What was tried
The sink's statements, with that many rows of four columns in a temporary table, on Postgres 15 with 1 GB of buffers. These are the backend's CPU seconds, in one run on a busy machine. Filling the temporary table is not counted.

| | inserts | deletes |
|---|---|---|
| as they come | 15.5 | 19.4 |
| **in the order of the index** | **9.1** | **14.3** |
| the same with a `work_mem` of 64 MB | 10.2 | |
| by a hash join | | 10.7 |

The hash join is in 46127f6d, for diffs of at least a third of their table, and a0bf5ad8 removes it. It reads the whole table, and a test holds the sink to reading no more rows than it deletes.
Building the index after the inserts is faster still, but locks the table's readers out.

The sink was not timed again from end to end. By these ratios inserts meet the aim, and deletes miss it.
