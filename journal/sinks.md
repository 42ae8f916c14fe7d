# Sinks

> **Partly replaced.** The Postgres sink now [stages an event before it writes](sink-staging.md).

## The problem

Each team had to write the last step itself: store a cursor with each action, resume, fail over. A sink has to make each diff take effect once, add at most 20 ms, and carry millions of rows in one transaction in bounded memory.

## What makes it exact

The target's compare-and-set of its cursor, and nothing else. Fencing by the lease's number was rejected as the guard: numbers may fall after a restore, which would lock every sink out.

A paused sink can hold the cursor's row lock within a `COPY`, where no timeout of Postgres applies. So a sink that takes over ends the session that has its advisory lock.

A task renews the lease, and not the loop that applies events. Otherwise a diff that takes longer than the lease would pass from sink to sink for ever. A sink that hangs but still runs therefore keeps its lease, and the lag's alert is what finds it.

## Finding a row to delete

CPU seconds of Postgres for 500,000 rows of three symbols and a number, in one run each on a busy machine:

| | seconds |
|---|---|
| `COPY`, no index | 0.25 |
| `COPY`, **a B-tree on one hash of all columns** | 1.11 |
| `COPY`, a B-tree on a hash of each column | 1.40 |
| `COPY`, a primary key on all columns, which also refuses rows above 2.7 kB | 1.82 |
| delete by a join with a staging table: the planner's choice, a merge join | 2.41 |
| the same by a hash join | 0.86 |
| **the same by the index** | 1.32 |

Without an index each small diff scans the table. The hash join is faster only while most of the table goes, and the index costs the same whatever its size.

**A wrong guess:** that Postgres would use the index. I first deleted in batches of 1,800 rows, each a JSON parameter. It scanned the whole table for each, and 500,000 deletes took 24 s.
The sink now turns the other plans off, and stages deletes once they fill a batch. Together that made it 2.8 s; I did not time the two apart.

## Figures

`bench/sinks --seconds 8`, three runs on a quiet machine of 32 cores (AMD EPYC), with a local Postgres that syncs its commits:

| | runs |
|---|---|
| Postgres adds to a plain watch, p99 of 800 small diffs at 100 a second | 2.7, 2.3, 2.9 ms |
| HTTP adds, likewise | 0.8, 0.7, 0.9 ms |
| a standby takes over after a kill, with a lease of 2 s | 1.95 to 2.11 s |
| 2.25 million inserts, from the cut to the commit | 9.2, 9.6, 9.0 s |
| as many deletes | 13.3, 13.1, 12.4 s |
| a plain `COPY` of them into the same table | 7.9, 8.6, 8.6 s |
| the same without its index | 1.6 s each |
| the sink's peak memory | 18 MiB at most |

So a large diff takes 1.0 to 1.7 times a `COPY` into the same table, but 6 to 8 times one into a table without an index. It has the deep storm's size, and is made by a smaller network.

## Under the reference load

`tests/hunt/sinks.py` gives two sinks of each kind one query of the operator's: the exposed databases of all tenants, through which the deep storm goes. A model that had not written the sinks made these runs, on 7f2135f5.

**Faults.** At scale 0.1, in two runs of 150 s (seeds 410011 and 410012), the audit killed, paused and wiped nodes, and held the query to clingo. Meanwhile sinks and Postgres were killed, paused or cut off 75 times.
The first run happened to draw no kill of Postgres, so the faults now take turns. All 371 reads of the table equalled a plain watch at their cursors, and both targets took each of the 20,754 diffs that they came to once.
The oracle judged that watch's query only at some cuts. The standby's delay was not timed here.

**The 950 ms.** An earlier run at scale 0.1 had Postgres add that at the p99. It had counted the diffs that wait behind the storm's: 225,000 rows take a second there, and 180 small diffs queue meanwhile.
In a run like it the p99 was 405 ms of all diffs, and 28 ms of the others, on a machine with a load above 100.

**At scale 1,** in three runs of 56 s on a quiet machine of 32 cores, the answer has over 2.25 million rows and 210 diffs a second:

| | Postgres | HTTP |
|---|---|---|
| the storm's 2.25 million deletes, from their cut | 18.1, 20.3, 20.2 s | 4.5, 4.5, 4.3 s |
| as many inserts, 21 s later | 24.8, 26.2, 26.0 s | 4.5, 4.7, 4.6 s |
| a plain `COPY` of the whole answer | 8.1, 7.1, 8.3 s | |
| added to a watch, median | 14 to 16 s | 0.4 to 0.5 ms |
| added outside storms, p99 | no such diff | 5.6 ms; unknown for two runs |

**All three runs failed,** as the Postgres sink had not caught up when the cluster stopped. Its table was right. By the figures above its snapshot, the storm and the restore each take 9 to 13 s, and the small diffs that queue behind one were
not worked off before the next. So its times include that queue, and whether it adds at most 20 ms in calm times at this load is not known. A run of 200 s would tell.
In two runs the receiver had a storm's diff before the watch did, and the hunt then counted the queue behind it as calm. It no longer does.

Each event costs Postgres up to six round trips and a sync, one after another. So by arithmetic, a database that is a millisecond away cannot keep up with 210 diffs a second. Putting all the events that wait into one transaction would end that,
and would still leave the tables at one cursor. It was not built: the contract says one transaction for each event.

On a busy machine a sink also once left its gateway for a prompter one in the middle of a storm's diff, and so began that anew. No run on the quiet machine did.
