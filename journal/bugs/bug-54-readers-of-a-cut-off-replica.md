# Bug 54: The readers of a cut-off replica crashed again and again

**Found by.** The review of 0.2.0.

## How it showed
A replica was cut off from the other two alone, and one of those had its disk trusted. The nodes that preferred the first restarted without end.

## The cause
A reader began at its preferred replica, in the epoch that was over. It then heard of the new epoch from another, stopped for that, and began at the same replica again.

## The fix
A reader that does not know its epoch first asks a log's replicas what they have. It waits for two answers, or 200 ms, and then passes over a replica with an earlier epoch.
To remember the epoch on disk would have kept it from following a cluster that is put back to an earlier one.

That left the nodes on the cut-off host itself, which reach no other replica.

- An evaluator there stopped when a view was of a later epoch than its registry, or had compacted the registry's floor, which takes no `trust-disk`. A view now takes only
  the snapshot that fits the registry, and waits for it. The evaluator stops when the registry has gone on, as only then does a restart come to another cut.
- A program's copy there stays in the epoch that is over, so its readers restarted on every host. They now ask a program's copies first too. If no copy then has the epoch
  that they found, which a restore may have undone, they ask again.

## What it cost
One more round trip when a node starts or loads, and up to 200 ms if a copy is silent.

## The test
`a_reader_does_not_begin_at_a_replica_that_is_left_in_an_earlier_epoch`, in `crates/stream/src/inlet.rs`, and the three stories in `crates/sim/src/cut_off.rs`.
