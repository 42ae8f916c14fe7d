# Bug 54: The readers of a cut-off replica crashed again and again

## How it showed
A replica was cut off from the other two alone, and one of those had its disk trusted. The nodes that preferred the first restarted without end.

## The cause
A reader began at its preferred replica, in the epoch that was over. It then heard of the new epoch from another, stopped for that, and began at the same replica again.

## The fix
A reader that does not know its epoch first asks a log's replicas what they have. It waits for two answers, or 200 ms, and then passes over a replica with an earlier epoch.
To remember the epoch on disk would have kept it from following a cluster that is put back to an earlier one.

An evaluator on the cut-off host itself can reach no other registry. It cannot serve, and is restarted with a backoff until it moves.

## What it cost
One more round trip when a node starts, or opens a source's stream.

## The test
`a_reader_does_not_begin_at_a_replica_that_is_left_in_an_earlier_epoch`, in `crates/stream/src/inlet.rs`.
