# Bug 15: Putting back only the cut log stopped every query

**Found by.** The review of 0.2.0.

## How it showed
The cut log's three folders were put back from a copy. The sources went on acknowledging writes, which never appeared.

## The cause
A source drops the effects of what it has published. When its stream turned out to be of an undone branch, it could not begin another at the restored floor. With an older copy
it had even compacted beyond that floor, or was in a later epoch, so a replay from its snapshot would not have been enough.

## The fix
A log that has published an undone cut, knows a later epoch than the cut log's, or has compacted beyond the floor begins a new generation. The epoch that follows starts at the
logs' present heads, which needs no history. It also voids the acknowledgements of a registry that was not put back, which name no branch.

## What it cost
Such a restore voids the cursors from before the copy too. While no cuts come, each log server asks the cut log for its latest twice a second.

## The test
`a_cut_log_that_is_put_back_begins_an_epoch_with_every_write` and the next, in `crates/log/tests/logs/restores.rs`, and the simulation's `restore_some_logs`.
