# Bug 770: a query that was out of its subscription left no gap

**Found by** reading the fix of [bug 556](bug-556-the-table-of-changes-hid-a-gap.md).

**How it showed.** A query was taken out of a subscription, and put back later. For the time between, the manual's "what was exposed yesterday" said that nothing was. It said the same of the time before a query was first added.

**The cause.** A removal is recorded as the deletion of the answer, and an addition as its insertion. Neither counted as a gap.

**The fix.** An added query gets a `gap` from its last entry, or else from the table's first, and a `gap_end`. The manual's statement shows the marker after the last entry of a query that no sink has.

**Why not a `gap` at the removal.** Its time would be exact. But it would stay open for a query that never returns, so the statement of 0.7.0, which counts changes, would show the marker as a row for ever.

**The cost.** An event that adds queries reads the whole table once, as one that removes some does.

**The test.** `test_the_time_for_which_a_query_is_not_in_its_subscription_is_a_gap`.
