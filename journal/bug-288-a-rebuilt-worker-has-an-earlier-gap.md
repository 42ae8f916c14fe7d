# Bug 288: a rebuilt worker has an earlier gap, and its readers restart

Open. It costs restarts, and no answer.

**How it was found.** In runs with workers, tenants' overflows and kills, programs and evaluators exited with "no longer has what comes next" or "other gaps than have been decided". Every event of those runs was right, but for [bug 286](bug-286-a-view-is-opened-too-late.md).

**The cause,** in the one case that was reproduced. A worker that is past the cut at which another fails [enters the gap at its next cut](workers-in-parts.md). So does its other copy, at another cut, and a rebuilt one has the gap from its true beginning.
A reader that stands between those cuts has rows that the new stream lacks there. The stream notices that by the reader's marks, and the reader exits and starts again.

| option; none was built | against it |
|---|---|
| The cut log records where each partition entered the gap. | Its two copies enter at different cuts, before anybody decides. |
| A reader drops what it has of a worker beyond the beginning of a gap, and subscribes from there. | Nothing, as it has released no such cut. But an inlet cannot yet take back whole cuts. |

**The test** is `test_its_rebuild_ends_no_other_node`, an expected failure.
