# Bug 55: with one log host dead, however long, a restart of another stopped everything

**Found by.** The review of 0.2.0.

## How it showed
Of four hosts, one with a log server died. Long afterwards another log server restarted on its sound disk. No write was taken again, and no drain could be recorded.

## The cause
A replica that has started waits for both others, as promise 5 demands. Nothing but a drain took a log server off a dead host, so the logs stayed one restart from an outage.

## The fix
The mover takes a log server off a host that has been silent for twice `--move-after`. It is the move of a drain: the other two [take over](bug-6-drain-and-one-lost-disk.md) first,
and the old one is [fenced off](../fencing-a-moved-replica.md). Neither step needs anything of the old host, or relies on its being dead. If it returns before the move, the mark is taken back.

It moves only to a host and a zone that have no other replica, since nothing would part them again. It does not wait for fewer than a quarter of the hosts to be unwell, as programs do:
a second dead host would then bring the bug back. It waits for format 7, before which a replica may run a build without the handover.

A restart before the move is over still stops the logs, as it does if no host is to spare. A replica cannot tell an old disk from a restart, so that has no safe fix.

## What it cost
A host that is down for a minute, as for a reboot, loses its log server to a spare one, which fetches all its logs. For a second of that the logs have no replica to spare. No format changes.

## The tests
In `crates/sim/src/moves.rs`: `a_log_server_leaves_a_dead_host_…`, `a_dead_host_may_return_at_any_moment_…` and `a_log_server_stays_on_a_dead_host_…`. The seeds with `--hosts` now move log servers in long faults too.
`workers_evaluators_and_examiners_leave_a_dead_host_…` had demanded that no log server move, and now allows those of the dead host.

## A later attack on the fix
It found that a log server which stayed dead on a living host, as on a failed disk, still left its logs one restart from an outage: the host's other nodes kept it from being silent.
Such a server now moves too, after four times `--move-after`, since it may be only slow to start. `so_does_one_that_stays_dead_on_a_host_that_lives` shows it.

The mover did not know how much room the spare host's disk has: that is [bug 151](bug-151-a-move-to-a-disk-without-room.md).
