# Audits: tables from an image are soon replaced

## The problem

In 0.7.0 a restart healed any corruption of a program's memory. With [images](images.md), a wrong count that showed in no output went from process to process, until a later change made a wrong diff of it.
Only a standby that nobody read ever loaded again, every 6 to 12 hours. A first copy, an only copy, and a standby whose first copy was down never did.

## The options

| option | |
|---|---|
| every copy drops its tables and loads, in turn with its twin | It needs no memory. But the copies must agree on their turns, each turn is a failover, and with one copy left the tenants wait for a whole load. |
| compare digests of all tables with a twin that has just loaded | It needs a twin, and a protocol. Ranks in a recursion depend on the history, so they would have to be left out. |
| derive each stratum again from the live tables, and compare | It needs little memory, but the evaluator stands still for half a load. |
| evaluate one cut beside the live tables, and compare all counts | The same ranks, and a pause for the digest. It cannot see a broken heap or index either. |
| **evaluate beside the live tables, catch up, and take their place** | chosen |

Replacing is simpler than comparing, and heals whatever was wrong. What the old tables may have published meanwhile is checked by the digest of the successor's outputs against the stream's.

The successor takes all that has come since its last round as one transaction, as a restore takes its tail, so the two share that code. Its last round runs on the node's thread between two cuts, and only if the live evaluator did at most 500,000 units of work for it.
It does not go through the staging of an ordinary load, which nets and spills rows on the node's thread, and would hold up a copy that is read.

## What bounds the cost

- It runs at niceness 13, and starts 60 to 120 s after the restore, when a cluster that has restarted has caught up.
- A host has one at a time, by a lock on the folder of its nodes. So memory grows by one program, and not by all.
- It starts only if the machine and its cgroups have twice the tables' size to spare. Otherwise, or after three failures, the first option is used: a wait is better than a wrong diff. The turns are by time alone: a copy that is read waits five minutes, so that its standby goes first.
  A copy that is read, and whose tables have been in no image, skips that. It is no worse off than in 0.7.0.
- The images are of the old tables, and are discarded with them. A first copy under steady traffic then has none, as after a load.

A corrupt count can still reach a subscriber in the minutes between a restart and its audit. If it does, the audit finds the stream wrong, and says so.

## A standby that comes to be read

A load that a standby had begun at niceness 13 kept that after a failover. A thread may raise its priority only with `CAP_SYS_NICE` or `RLIMIT_NICE`, so the node now tries, and the unit for systemd grants the limit.
Without either, only the job that is running stays slow. The engine's pool of threads follows the niceness of its caller, and so needed nothing.

## Tests

The stories plant a stray row that joins with nothing, restart the only copy from an image of that, write throughout, and then add the row that would make it show. They do so for a first copy, a standby that is read, and a host without the memory.
The story of damaged images had asserted `refused > 0` after it had torn one itself. Now 80 flips and tears must each be refused, and the same files intact must be restored.
