# Each cut has a steady time, and nothing subtracts two times of day

## The problem
A cut's `time` is the calendar, and never goes back. So it leaps when the clocks are set forward, and stands still for as long once they are corrected.
[Bug 104](bugs/bug-104-a-clock-that-was-ahead-hid-every-lag.md) mended the nodes' lag alone, with a table of corrections in each log server. Ten other places still subtracted such times:
an archive's lag, hold, takeover, idle records and backups, `stale`, a failure's age, a subscription's lag, the wait for a released diff, and the standbys' batches.

## The options
Only the last was built.

| option | |
|---|---|
| a monotonic timer at each of those places | Each forgets at a restart or an election, and replicas would disagree on `stale`, which is in every event. |
| the table of corrections, for all | It is one process's view, and an archiver has none. |
| let `time` go back, or slew it | Rules read it, and a row that has expired must not return. |
| **a second number in each cut, by the leader's monotonic clock** | All agree, it is in backups and archives, and the table goes. |

## How it counts
- A replica follows the cuts with its own monotonic clock, and counts on from there once it leads. So an election counts. A leader does not set itself by its own cuts, or it would lose each commit's delay.
- **It begins at the last `time` of the earlier format.** Every stored number of 0.8.0 that is now read as a steady time is therefore right: when a source was heard, a subscription's acknowledged cut, an archive's note and records.
  Nothing is migrated, and an old snapshot and a replay of old entries come to one state.
- **A stop of the whole cluster does not count,** as only the calendar could tell its length. That is right for a hold and for a node's lag: a host that boots with a wrong clock must not end the one or trip the other.
  It is wrong for `stale`, since facts age during a stop. So there, and only there, the longer of the two counts: the steady time, or what the clocks now say ([bug 1186](bugs/bug-1186-a-stop-was-missed-under-a-late-clock.md)).

## What still reads the calendar
- `--keep`, which is about the times that users name. By steady time a cluster that runs for an hour a day would keep 24 times as much. It doubts a leap instead ([bug 1016](bugs/bug-1016-a-clock-that-was-ahead-ended-the-hold.md)).
- Leases, and the age of a subscription that has acknowledged nothing. Those compare two readings of a clock, which do not stand still. A lease is safe by its number.
- The histogram of diffs' delays, which leaves out cuts whose time lies ahead.

Since [bug 1187](bugs/bug-1187-a-restore-at-a-time-that-stood.md), `time` creeps where it stood still. It measures no more than it did.

## The cost
11 bytes in each entry of the cut log, and a second number in the row of its stream.
