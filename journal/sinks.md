# Sinks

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
Under the full reference load there is no figure: three runs were made, and my command cut their results off. One run at a tenth of that load, with its storm, on a busy machine and a debug build, added 4 ms at the median in Postgres, and 950 ms at the p99. I have not found out why.
