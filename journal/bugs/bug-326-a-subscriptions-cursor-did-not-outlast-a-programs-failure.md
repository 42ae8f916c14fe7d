# Bug 326: a subscription's cursor did not outlast a program's failure

**Found by** an independent test of queries and subscriptions.

**How it showed.** After a failure that outlasted the retention, a subscription's unacknowledged cursor got `410`, while a watch went on from it.

**The cause.** A reader's queries follow from the registry's position at its cut, and nothing knew that below the floor.

**The fix.** Each seal now carries the registry's positions at the cuts that the floor is about to pass. From them a subscription notes the first and last cut of each set of its queries. The gateway finds the reader's queries there, and the evaluator decides whether the cursor can be served, as for a watch. The floor's position alone was too coarse: a cursor may be one cut from a change.

**The cost.** A seal's entry has two numbers for each cut at which the registry moved. A cursor that the floor passed before the upgrade is still refused, unless it is acknowledged.

**The test.** `tests/system/cursors/test_a_subscriptions_cursor_outlasts_a_programs_failure.py`.

**What was left,** known from reading and then reproduced. If a query was taken out after the cursor, the registry forgot that member a retention later, and with it the queries of the cursor.

**The second fix.** The registry keeps a subscription's members at the cuts for which it has gap answers, as it does at the acknowledged cursor. They go with those answers.
Until then they count towards `watched_queries`, but a deleted one is not evaluated any longer for it.
`test_a_cursor_from_before_a_failure_outlasts_a_query_that_leaves_after_it` failed before.

**The third fix.** A test of that showed that the cursor was still lost if every query that the subscription had at it was deleted, as their gap answers go with them. The subscription now remembers the cursors of those answers.
No evaluator need know of that gap any more, so nothing can say when it is over. They stay until a later cursor is acknowledged, and at most four do.
To keep the deleted queries instead would have had some of them evaluated throughout the failure.

It costs a subscription that never acknowledges the room of those members in `watched_queries`. So that this happens only within a gap, the answers of a deleted query are now dropped with the others' when their gap is over.
`test_a_cursor_outlasts_the_replacement_of_its_query.py` failed with 0ccb7223.

By reading, the cursor does expire if the subscription keeps a query that does not wait, and every query of its tenant that waited there has been deleted for a retention. Nothing then keeps the answer of the query that stays.

**The last fix.** The registry knows where a subscription has lost a query within a gap, and the evaluator does not. So when an evaluator drops a [wait](../pins.md), the registry spares the answers of that subscription's other queries,
until it acknowledges a later cursor. That goes for a tenant's latest four such cuts, so that subscriptions which never acknowledge cannot fill the logs. The test was there, and expected to fail.
