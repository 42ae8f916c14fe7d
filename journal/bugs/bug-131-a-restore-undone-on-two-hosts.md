# Bug 131: a restore that was undone on two hosts lost both their folders

**Found by.** A developer, by reading.

## How it showed
From reading the fix of [bug 111](bug-111-a-folder-of-an-undone-history.md). A log was put back from a copy, and two of its replicas were then given their newer folders again.
The third had the later terms and won. The two deleted their logs, which were the only copies of the writes that the operator wanted back.

## The cause
A replica discarded its log on one leader's word. Raft itself did the same, in silence, to entries that were not yet known to be committed, and to a log that a snapshot replaced.

## The fix
It is in `log/src/consensus/group/histories.rs`.

- A replica that has just started gives up its history only once both others have the leader's. So two that agree wait, the log commits nothing, and their log says how to keep
  either history. Which is wanted cannot be known: the third may have the only copy of acknowledged writes too.
- An entry that two replicas have counts like a committed one, unless the leader's term is near enough to be that of a rival in an ordinary election.
- A log that is given up is renamed to `superseded-N-…`, with its part of the write-ahead log, and can be put back. So folders that come back one at a time are kept too.
- A snapshot does not show whether it follows from a log. If the third replica lacked it too, the log that it replaces is set aside as well.

One folder that comes back alone looks like any old disk if it differs only in its last three seconds, whose entries it does not know to be committed. It is refilled, as the pages say.

**A later attack on the fix found** two ways in which a snapshot still deleted such a log. One that came back alone, after the others had compacted beyond its end, was not kept,
so three that came back in turn were all lost. Nor was a replica that had missed a `trust-disk` for that long. A log is now kept whenever the snapshot's term is a hundred beyond its own,
as after any restore or trusted disk. And a server that stopped between fetching the snapshot and installing it deleted the log at its next start. That file is now a draft until the log
has been set aside. The cost is that a plain old disk from before a restart of all three is kept too. `folders_of_an_undone_history_that_come_back_one_at_a_time_…` and
`a_log_is_kept_though_its_server_stops_…` show the two.

## What it cost
The disk keeps a superseded log until the operator deletes it, after `trust-disk` too. A log whose folders disagree two to one waits for the operator. No format changes.

## The tests
`two_folders_of_an_undone_history_outvote_the_third_…` and `a_log_that_gives_way_to_another_history_is_kept_…`, in `crates/log/tests/logs/restores.rs`.
