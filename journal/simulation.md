# The simulation: what it is made of, and what it found

## The problem
The promises must hold under faults whose bad timings are rare. A real cluster under the audit takes minutes for one
ordering of events, and cannot repeat it. The target was 100,000 seeds, so about 0.15 CPU-seconds for each.

## The choices
**Our own world, not turmoil.** Roles are state machines over `Io`, and turmoil simulates tokio's sockets, which they do
not use. It was not tried. Most of the world is the disk and the ways in which a link dies, which follow our own contracts.

**A job's fsync misses what was written after the job began.** The job runs at one instant, at its end. Left alone, its
fsync would save more than a real one that began earlier, and hide a role that credits later writes to it.

**Clients are `async` stories,** polled by a loop of a dozen lines. Each subscriber owns its queries and does one thing at
a time, so it knows what each reply must be, and no search for a linearization is needed. The price is that two clients
never race for one name.

**The true log comes from the acknowledgements,** not from the log servers. Producers send again until they are answered,
and each source has at most one write that nobody sends again, so at most one position is left to account for.

**A witness follows the cut log,** so that the oracle can check the cuts that no event names. Without it, a diff that is
skipped and later undone would pass. It is how the second bug below was seen.

**Small runs, cramped limits.** A run has about 65 writes, 125 cuts, 14 faults and 35 simulated seconds, and took about 0.13
CPU-seconds on a shared machine. Its rows fill no spool and no second piece of a log's snapshot. Larger runs would cost
in proportion, so `crates/sim/cramped` shrinks every limit on bytes in a copy of the tree instead.

## What it found
| where | bug |
|---|---|
| seed 37 | A registration that was sent again after a change of leader answered `200` for the query that it had just made. It is now sent once, and the outcome is `503`. |
| seed 165 | Merged diffs that cancelled out were left out, so a subscriber could not tell that it had missed any. The empty merged diff is now sent. |
| the tests of streams | A reader below the floor left the copy that was keeping its cuts for the preferred one, which had compacted them, and had to start afresh. |
| seeds 28729, 31337, 34603, 51971 | After a disk was trusted, a gateway that had just started took its cuts from the replica that had been given up, and so lived in the old epoch for a moment. It answered `410` to good cursors of the new one. A cursor that fails its MAC is now gone only once the cut log's leader, backed by a majority, names the gateway's epoch; otherwise the answer is `503`. |
| seed 29808 | A quiet watch had moved past its client's acknowledged cursor, by progress that the gateway kept back. When the floor overtook it, the stream ended with `cursor_gone`, though that cursor was good. An open watch is now interrupted instead, and the client's next request is judged by the client's own cursor. |
| seeds 2433, 3900, 14794 | Since public views are shared, a query was charged for the bytes of every public row that it searched for, again for each way of searching. Honest queries over long symbols were given up. It now pays by the row (7cbd7a6). |

The first two seeds were among the first 200. None of these bugs gave a wrong row or lost a write.

Putting the epoch into the cursor in the clear would have spared the call to the leader. But a gateway could then not tell
a later epoch from another cluster with the same secret, whose cursors must get `410`. That call shifts each run from its
first refused cursor on, so the four seeds prove little by passing now. That bug and the next each have a test in
`crates/gateway` that fails without its fix.

## What it was shown to catch
`BY=simulation planted/run`, with the first seed to fail. Seeds shift with every change to the code.

| planted bug | seed | caught by |
|---|---|---|
| acknowledging before the fsync | 13 | promise 1 |
| compacting past a reader | 66 | promise 2 |
| compacting past a watch | 0 | promise 2 |
| compacting past an acknowledgement | 0 | a subscriber never catches up |
| followers acknowledging before the fsync | 10 | promise 1 |
| forgetting unsynced archives | 0 | a query has vanished |
| ignoring follows | 216 | the check of `follows` |
| progress ahead of a diff | 1 | promise 2 |
| reading at a deposed leader | 7 | a new query is not honoured |
| recovering on one report | 9 | promise 5 |
| releasing a cut with one input missing | 1 | promise 2 |
| resuming one cut early | 0 | promise 3 |
| resuming one cut late | 4 | promise 2 |
| serving a deposed leader's entries | 6 | promise 1 |
| voting while recovering | 24 | promise 1 |

The stale read at a deposed leader got through 5,000 seeds at first. It needs a query to be made within the second or two
in which a gateway still hears cuts and a leader does not know that it is deposed, and random faults never lined that up.
It is now a fault of its own. Other windows that narrow may well be missed.
