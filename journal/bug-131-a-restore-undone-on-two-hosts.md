# Bug 131: a restore that was undone on two hosts lost both their folders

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

One folder that comes back alone looks like any old disk if the others have compacted beyond its end, or if it differs only in its last three seconds. It is refilled, as the pages say.

## What it cost
The disk keeps a superseded log until the operator deletes it, after `trust-disk` too. A log whose folders disagree two to one waits for the operator. No format changes.

## The tests
`two_folders_of_an_undone_history_outvote_the_third_…` and `a_log_that_gives_way_to_another_history_is_kept_…`, in `crates/log/tests/logs/restores.rs`.
