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

With `hold_above`, a snapshot that cannot be had at its diff's cut is `410`.

**Watches of queries.** They were first left out, as 0.7.0 promises them exact diffs and no snapshot. No server can keep that promise and serve a reader that is ahead, in bounded space:

1. Two readers get the same events and acknowledge the same cursor. One goes back to the acknowledged rows, and one keeps all that it has applied. Their requests are the same, so their streams are.
2. A stream of exact diffs names a row only if that differs between two cuts at which the stream stops. The second reader may be at any cut that was sent, so the stream must show each row that has come and gone.
3. So the server must keep every diff that was sent and not acknowledged. A reader that reads on and never acknowledges makes that unbounded.

Some reader must therefore get something new, and the question is only which, and when.

| | |
|---|---|
| Keep the diffs that were sent, within a quota, and `410` beyond it | A durable note before each diff is sent, a second kind of pin, and the times and positions of cuts below the floor. Beyond the quota an acknowledged cursor would expire, which breaks another promise of 0.7.0. Not built |
| Declare that a bare `after=acked` means "I am exactly there" | Whoever has no cursor of its own, which is the reason to use `acked`, is almost never there. It stays wrong in silence |
| **The subscriptions' rule** | Chosen. It removes a condition. A reader that replaces its rows at a snapshot, or applies it as inserts, is right if it was right before. One that insists on no snapshot fails aloud, only after a merged diff, and mends that with `replay=false` |

The price is real: the audit, its probe, three hunts, the cluster's tests of promises and those of old folders all had readers that go back to the acknowledged rows. They now send `replay=false`.

**A replay that breaks off.** A reader that went on from its own id, in mid-replay, looked like any reader with a cursor. To follow every merged diff with a snapshot would have hit the readers that store their cursors, and are right.
So in a replay that nobody asked for, the ids before the tip end in `~replay`, and a stream from such an id is a replay again. With `replay=true` the ids stay as they were, as a webhook's receiver drops repeated ones.
That replaced the special case for a browser's repeated address.

**The tests.** `tests/system/subscriptions/test_replays.py`, `tests/system/sinks/test_a_receiver_without_a_cursor.py`, and `sim/src/subscriptions/replays.rs` with the planted bug `a-replay-gets-a-merged-diff`.
