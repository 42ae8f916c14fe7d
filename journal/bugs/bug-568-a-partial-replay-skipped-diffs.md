# Bug 568: a partial replay skipped diffs once a query had failed

**Found by** an independent check of the promises, which compared two readings of one span. It needs no fault.

**How it showed.** A tenant was behind in a subscription, and a new query was added, so the stream waited. It went on with diffs of the new query, which failed later.
A reader that resumed from before all that got `query_failed` at once, or one merged diff. Its rows were right, but it never heard of a row that came and went.

**The causes.** Two things decided whether a span was served, and neither was a fact of that span.

1. The evaluator excused any failed query from having a tenant's rows from before its history ([bug 394](bug-394-a-failed-query-voided-a-partial-cursor.md)). So a span that the unbroken stream had waited out was now read, and the read ended with `Failed`.
2. The gateway took any `Failed` for the end of that query's diffs. It kept the query in a set, `exhausted`, and passed over every later span with it.

| option | why not, or why |
|---|---|
| Excuse no query that is known to be younger than the cut | An evaluator knows that only if it started before the registration. And any other refusal of one span still costs all later ones. |
| Excuse no query at all | The registry saves no gap answer of a query that has failed. One that fails within a second of a gap's beginning would void the acknowledged cursors in that second. |
| **Excuse only a query that the client has** | Chosen. Such a client has those rows, so the span is what it was before the failure. An added query is treated alike, failed or not. |
| Have `Failed` carry the cut at which the diffs end | The registry has that cut already, and the gateway has it in the subscription's record. |
| **The gateway goes by that logged cut, and a refusal counts for one span** | Chosen. `exhausted` is gone. |

Reading for others of the kind gave two more.

- A failure reset the query's `trimmed`, so rows that could be recomputed before it counted as missing after it.
- A span that ended at a failure did not say how far it had come. A change of the queries at the very next cut was then a plain diff for a reader that had had progress, and a merged one in a replay. It now ends with `CutShort`, which names the cut.

**The test.** `tests/system/cursors/test_a_partial_replay_has_the_diffs_before_a_query_failed.py`. In its second case the wait ends within the span, which the change of the gateway does not mend alone.

**In the simulation,** `--packed` has bursts of one second with waits, registrations, changes of a subscription, holds and overflows, and restarts between them. Each replay within the retention must equal the first reading in its cuts, kinds, queries, rows and who is behind.
With the fix, 2,900 seeds passed, in which 647,882 replayed diffs were compared. With the first cause put back, seeds 53 and 82 failed, so a scripted story catches that planted bug.
