# Bug 287: an operator's query that failed while a tenant waited took earlier diffs with it

Fixed, and in no release. A reader of a subscription got one merged diff in place of exact ones, and so could miss a row that came and went.

**How it was found.** After a run with overflows, failing queries and changing subscriptions, every stream was read again from its start. In four runs of five, one of the operator's differed. No event was wrong by itself.

**The cause.** Two changes met. The [fix of bug 273](../subscriptions.md) recomputes a failed query's answer at its last cut, for a reader that has yet to get it as `added`. With [partial watches](../partial-watches.md) that cut can be within a tenant's gap,
where a recomputation gave up.

**The fix.** It now leaves out the tenants that the query was without at that cut, as the history does. To end the query's history before the gap would have served whole watches, but have taken from partial ones the diffs that they had been sent.

**The test** is `test_a_query_that_fails_while_a_tenant_waits_takes_no_earlier_diff_from_a_replay`.
