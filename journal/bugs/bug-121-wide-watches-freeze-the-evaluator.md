# Bug 121: watches of thousands of queries froze the evaluator's own thread

**Found by.** The developers who mended bugs 69 to 78, or attacked those fixes. Which of them was not recorded.

**How it showed.** A tenant with 16 MiB resumed 70 watches of 2,500 queries from an old cursor. Another tenant of the shard waited 7.5 s for an answer.

**The cause.** For each event, a watch looked for the next diff of each of its queries twice, which reads a block from the disk if the history is there. And the evaluator examined 256
watches before anything else, however many queries they had.

**The fix.** A watch remembers the cut of each query's next diff until it has passed that. A tenant whose watches have had 1,024 queries examined waits until the node has attended to
everything else, and subscriptions are validated in the same portions.

**The cost.** Eight bytes for each watched query.

**The test.** `a_watch_of_very_many_queries_has_one_event_at_a_time_between_those_of_other_tenants` in `crates/query/tests/query/isolation.rs`.
