# Bug 288: a rebuilt worker had an earlier gap, and its readers restarted

**How it was found.** In runs with workers, tenants' overflows and kills, programs and evaluators exited with "no longer has what comes next" or "other gaps than have been decided". Every event of those runs was right, but for [bug 286](bug-286-a-view-is-opened-too-late.md).

**The cause.** A worker that is past the cut at which another fails [enters the gap at its next cut](../workers-in-parts.md). So does its other copy, at another cut, and a rebuilt one has the gap from its true beginning.
A reader that stands between those cuts has rows that the new stream lacks there, or the other way round. The stream notices that by the reader's marks, and refuses it.

**The fix** is in `stream/src/rejoin.rs`. While a gap is open, a reader keeps what each worker has sent since it began. If it is refused, it subscribes from before the gap, subtracts what it had from what now comes, and adds the rest to its next cut.
To all that follows, that is one more worker which has entered late. It does so only if the marks of all workers together are the same by both streams, so a gap at a served cut is noticed as before.

A program that fetches a tenant's rows from such another stream now loads again, where it exited.

| other option; none was built | against it |
|---|---|
| The cut log records where each partition entered the gap. | Its two copies enter at different cuts, before anybody decides. |
| A reader drops what it has of a worker beyond the beginning of a gap, and subscribes from there. | It has released those cuts. The failed worker's stream goes on through the gap, and the other tenants are served there. |
| A reader drops all of that tenant's rows of the stream by itself. | An evaluator has a view's rows as one sum, and cannot tell which stream each has come from. |
| Healthy workers enter the gap at a fence, and a rebuilt one too. | Each tenant's gap would add a branch to the lineage for the whole epoch, and the cut log would keep gaps for each worker. |
| The new stream sends the correction. | It cannot know which of that tenant's rows the old one has sent within the gap. |

**The cost.** Up to 4 MiB for each worker that an inlet follows, until the gap ends or the floor passes its beginning. The difference is added up on the reader's own thread. No message has changed.

**Where it does not reach.** A reader that has had more than that since the gap began, or whose snapshot lies between the two cuts, [loads again](bug-333-readers-exit-when-a-stream-lacks-what-comes-next.md).
By reading, an evaluator still exits if a revision comes into force between those cuts, and it has read the view and its difference from different streams.

**The tests.** `tests/system/workers/test_replayed_gap.py`, whose two tests were seen to fail before the fix. `stream/src/rejoin/tests.rs` checks every delta, for all pairs of cuts at which the streams enter and all places of the reader.
