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
