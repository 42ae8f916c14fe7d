# Bug 440: `suppose` omitted a query that had broken since its cursor

**Found by** an independent test of the fix of bug 419.

**How it showed.** After a revision had removed a view, `suppose` at an earlier cursor no longer listed the diff of a query that read it. Nor did it list one that had since failed by itself. A source that had been removed was `404`.

**The cause.** The preview took the queries that are live now, and the gateway read the transactions by the present network.

**The fix.** The registry notes the position of a failure, and the last cut with an answer. A query counts at a chosen cut that precedes both. The gateway goes by that cut's network.
The registry's stream would not do: it shows a failure some cuts late, so the preview would load a runaway that had ended already.

**The cost.** Two numbers for each failed query. One that failed before the upgrade may still be left out, for a retention. A deleted query is in no list, as before.

**The test.** `tests/system/preview/test_suppose_at_a_cursor_lists_a_query_that_broke_later.py`. All its cases failed with 0ccb7223. Its first form also removed the source, and so failed only for the `404`.
