# Bug 111: one folder of an undone history made the replicas differ for good

**Found by.** A second developer, in an attack on the fix of bug 14.

## How it showed
An attack on the fix of [bug 14](bug-14-restored-source-logs.md) found it. All log servers' folders were put back from a copy, and the cluster took three writes. Then one
server was given the folder that it had had before the restore. Queries showed the undone writes in place of those three, and the log showed either, by who led it.
If the undone history was the longer, it replaced the acknowledged writes.

## The cause
Three replicas that go back together use their terms again. Raft takes entries with the same term and index to be the same.

## The fix
When all three replicas of a log have restarted, its terms go on from the time of day, in tenths of a second. So the history after a restore has later terms than the
one that it undid, and wins each election. A replica that is sent a later term for an entry which it has committed discards that log, and is refilled.

## What it cost
Terms are large numbers, which take up to four more bytes in a message or a record. No format changes. It needs a clock that has not gone back since the undone history began.
Two histories that an earlier version made cannot be told apart.

## The test
`one_folder_of_a_history_that_a_restore_has_undone_is_refilled`, in `crates/log/tests/logs/restores.rs`.

## A later attack on the fix
It found that a replica which learned such a term from a Raft message took each term between for a failed election. If only that replica could be elected, the log
waited about ten seconds after a restart of all three, and for as long as its disk took a second to sync. Clocks a few seconds apart were enough. A jump now counts as one election.
`a_leader_is_elected_after_a_restart_of_all_on_slow_disks_with_clocks_that_differ`, in `elections.rs`, shows it. A replica of 0.2.0 still waits so, if all three restart during an upgrade.
