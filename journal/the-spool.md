# One spool for backlogs and histories

> **Partly replaced.** Histories are now [sorted runs that outlive the process](diffs-that-outlive-the-process.md).

## The problem
While a view lags for 240 s, its readers' rows of all other views pile up, and the node may grow by no more than 64 MiB.
Every answer's diffs are kept for the retention, for resumes, slow readers and answers at past cuts. Both are thousands of
small queues that are nearly always read at once or never.

## The options
1. **Leave the backlog at the producers,** as a program does. Each group of held-back tenants would need a subscription of
   its own to every producer of every view, and the groups change with each registration.
2. **One log for each view, and a place in it for each tenant.** A tenant that catches up reads everybody's rows.
3. **A file for each queue.** Thousands of open files, and a write for each few dozen bytes.
4. **A tail in memory for each queue, spilled in turn as blocks of shared segments.** Taken, and the only one built. A node
   that keeps up never writes its backlog, and a tenant that catches up reads only its own rows.

The history has a queue for each query, not each tenant: a watch of one among 10,000 queries reads only that one, and
deleting a query drops its history whole. A watch keeps nothing but its place, so it pins neither memory nor files. If the
floor passes that place, the watch ends.

Snapshots are not spooled, as a client that polls a large answer would fill the disk with copies. They are shared while the
answer is unchanged, and when a tenant's unread ones come to half of its budget, the oldest watches end.

## What was measured
1,250 tenants on one shard, 11,000 view deltas a second, and a program that nine tenants in ten depend on paused for 240 s
(`audit run --faults lag`). Single runs on a busy machine; every check passed in both.

| an entry in memory counts for its rows and | most that an evaluator grew | caught up after | p99 of the other tenants |
|---|---|---|---|
| 80 bytes | 43 MiB | 4.9 s | 191 ms |
| 192 bytes | 38 MiB | 4.6 s | 275 ms |

About 108 MiB waited on disk. The guess of 80 bytes was too low: 8 MiB of entries took about 14, with the slack of their
buffers. Correcting it gained less than hoped, because most of the growth comes not during the lag but while catching up.
The difference in p99 is the machine's: outside the fault it was 66 ms in the first run and 205 ms in the second.
