# Bug 552: a merged diff left a stale row

**How it showed.** A reader without a cursor of its own applied an insert, and stopped before that was acknowledged. The row was deleted, and the reader stayed away for longer than the retention.
One merged diff then led from the acknowledged cursor, with neither change. A quarantine was never lifted. It was seen with a webhook and with Python's `subscribe`, and holds for every reader of `acked`.

**The cause.** A replay is right for a reader that is ahead only if it stops at every cut at which that reader may have stopped. A merged diff passes some.
The retention is only one reason for that. Others are the quota `history`, a failed query, queries that came and went, and a gap that an earlier partial reader had gone through. So the merged diff need not come first, nor on the first connection.

**The options.**

| | why not |
|---|---|
| Each client begins with a snapshot if its first event is merged | It misses the later merged diffs, is written four times, and passes `hold_above` or must refuse |
| Keep every diff that was sent and not acknowledged | It needs a durable note before each diff is sent, and a reader that never acknowledges pins all history |
| Put every row that was touched into the merged diff | Saved answers do not know those, and a diff promises never to delete an absent row |
| The merged diff, and then a snapshot | An acknowledgement between the two loses the snapshot |
| A snapshot of the present | It passes later diffs, held ones too |
| Make the rule below the meaning of a bare `after=acked` | The contract promises no snapshot there. A program that expects none would lose every delete of every long absence, where now it loses few. The gateway cannot tell who is ahead |

**The fix.** One rule, in `gateway/src/role/watch/snapshots.rs`. A stream with `replay=true` has had nothing beyond the tip at which it opened. A merged diff that begins before that tip is replaced by a snapshot at the same cut.
The evaluator computes the diff first, so `hold_above` judges it as ever, and the diffs after it still come one by one. Clients send the parameter from `acked` until they have had a snapshot; a browser repeats its address.
The Postgres sink, the recipes and `agent.py` store their cursors with their effects, and needed nothing.

A webhook's sink asks before such a snapshot. A receiver that names a cursor gets the merged diff as before. The snapshot can be of an earlier cut than the receiver has had, and one that drops repeated ids
would then drop the diffs that lead on from it. So the ids change from there.

**What went wrong on the way.** The simulation's second seed found that the snapshot was recomputed at its cut even when the span had moved on to later queries, past a failed one.

**Readers that do not ask.** The manual of 0.7.0 had a subscription's reader act, acknowledge once a second, and resume with a bare `after=acked`. Its clients do that too. They stayed wrong.
A reader that goes back to the acknowledged state sends the same requests, and counts on the merged diff.

| the default for a subscription | |
|---|---|
| The snapshot in place of the diff | Built, in the commit "Let a snapshot replace a merged diff whenever a subscription resumes from acked". Ten of 53 tests failed, each a reader of 0.7.0 that waits for its diff. One that applies every event alike would lose all deletes |
| `410` | Never wrong, but an acknowledged cursor would no longer outlast the retention |
| A note in the registry of how far streams have come | A write whenever a stream opens or ends, and a reader that comes back at once races it |
| **The diff, and then the snapshot** | Chosen. Nobody gets less than before. The acknowledgement between the two is made void by a mark on the diff's id. Resuming from that id first meant `acked`, which another reader may have moved; it now gives the snapshot. It costs one more event, which `replay=true` or `false` saves |

**Bug 736.** A stream that resumed from such an id took the subscription's latest queries for its snapshot. If those had changed, the snapshot was of a later cut, or with `hold_above` the stream ended with `410`.

**What is left.** A watch of queries promises exact diffs from the acknowledged cursor and no snapshot, so there a reader that is ahead has to say so. So has one that breaks off within a replay and goes on from an id of its own.
 With `hold_above`, a snapshot that cannot be had at its diff's cut is `410`.

**The tests.** `tests/system/subscriptions/test_replays.py`, `tests/system/sinks/test_a_receiver_without_a_cursor.py`, and `sim/src/subscriptions/replays.rs` with the planted bug `a-replay-gets-a-merged-diff`.
