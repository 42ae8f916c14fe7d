# A cursor names its history, and an answer is never behind one that was served

> **Partly replaced.** A cluster no longer repairs a put-back in place: [history never goes back](history-never-goes-back.md).

## The problem
A cold copy of the data folder was put back. The epoch was the same, so a cursor from after the copy passed its MAC, and its client
kept a row that no longer existed. No replica can notice such a restore, since all three go back together. Terms, cut numbers and
positions are then used again.

The same holds for derived data. A program's stream is known by its epoch and its last cut. If only the logs are restored, it waits
for the logs to reach that cut, and then adds new deltas to undone rows.

## The options
1. **A new epoch at every cold start.** It voids all cursors at an ordinary restart, and has every program replay the retention.
2. **Sign the cut's time and positions too.** Nothing stored changes. But a cut's time stands still while the clock is behind an
   earlier cut, positions repeat, and an acknowledged cursor below the floor has neither any more. It does nothing for derived data.
3. **A random jump of the Raft term at each start.** The cut log would still have to remember which term took which cut.
4. **Branches.** Taken. Each leader's first cut carries a random id, and the cut log keeps the list of them, its *lineage*. PostgreSQL's
   timelines and Couchbase's failover log are the same idea. A branch for each life of a process would make fewer, but a copy of running
   disks can hold an entry that was later overwritten without any restart.

A cursor's MAC covers its cut's branch. Cuts of format 3 have none, so their cursors are what they were, and fail only if a branch has
taken their number. A gateway checks a cursor against the lineage that the leader sends, and never against its own, which may be the undone one.
The leader answers only once it has taken a cut itself. An acknowledgement costs one more round trip, as it must be checked before it is stored.

Asking the leader once, at a program's start, would have covered kept folders but not a node that runs on through the restore. So the
lineage travels down the streams, once for each subscription and each election. A reader that finds a conflict stops, and a stream that
holds undone cuts is discarded. Each block names its branch, since the file with the lineage is not synced, and losing it must not look like a restore.

## Old answers after a restart
An evaluator replays from the floor, and answered from wherever it had come to. The leader's reply now has its latest cut, and a
snapshot waits for that. This is a little more than was asked: the latest cut that was *served* would need the gateways to agree on one.
So while one arm of a view is paused, a snapshot of that view waits, and after 30 s is `503`. The console passes `stale=ok`, since it shows the
cut, and is most wanted when something is held back. The command line and the Python client wait unless they are told not to.

## An evaluator that ended at a plain restart
It logged "a view is of another epoch", but the epoch was not the cause. An evaluator starts at the floor that the registry's stream tells of, and a
stream that was recovered from disk knew only the cut of its snapshot. The views had been compacted further. Each block now has the floor.
Asking the cut log's leader would be exact, but would make every evaluator wait for an election before it loads. So a stop in the moment at which the
floor rises can still cost an evaluator one more start.

## A restore that was none
In about one seed of a thousand, an evaluator stopped for a restore just after a disk was trusted. It compared each view's lineage with the
registry's, although the two were of different epochs, whose branches have nothing in common. Lineages are now compared only within an epoch.
The evaluator still stops, but for the true reason, so no answer was ever at stake.

## What is left
The lineage is never shortened, as an acknowledged cursor may be of any branch. It grows by at most 20 bytes an election. A restore of some
sources' logs without the cut log is not noticed by this, but by [a later check](bugs/bug-14-restored-source-logs.md).
