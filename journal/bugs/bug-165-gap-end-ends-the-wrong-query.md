# Bug 165: the end of a gap ended a query that had not grown

> **Partly replaced.** [A query that fails now has a gap](../a-query-has-a-gap.md), and blame is no longer exact.

**How it showed.** Under `rows = 1000`, a query of 600 rows waited for a failed program, while another grew from 100 rows to 700. When the program was mended, the first was ended.

**Found by.** A tester of the fixes of queries.

**The cause.** A suspended query counted for nothing, so others could take its room. When it came back, all of it counted as growth.

**Two fixes, which were undone.** 05f6771 kept reserved what a query had needed when it left. A tester found that this could end a third query which had not changed, that previews knew nothing of it, and that texts were not reserved.
fbee767 and 940e86f mended those. A second tester then found that texts which two queries share counted twice, so that a tenant *within* its quotas lost a query, and three wrong previews.

The old bug ends the wrong query only of a tenant that is beyond its quota, and so must lose one. That is less, so all three commits are undone, and **the bug is open**.
A sound fix needs a record in the registry of what each query had, and a rule for what queries share.

**Why another choice of the victim is not enough.** A rule that reserves nothing, and only chooses whom to end at the gap's end, could never harm a tenant within its quota. But it must choose the same in both copies,
as each copy's verdict ends a query for good: if they differ, the tenant loses two. So it may use only what a copy knows that has started from a floor within the gap. No such rule is right:

- *The present sizes,* such as to end the largest. Under `rows = 1000`, the waiting query has 600 rows and the other 700, both in `open/165_gap_end_ends_the_wrong_query.py` and in
  `164_preview_of_a_mend_ignores_the_room_of_other_queries.py`. In the first only the other has grown, and in the second only the one that waited. Any rule that mends the first breaks the second, which holds today.
- *The sizes before the gap, kept in memory.* Such a copy lacks them, and the streams no longer have that cut. It would end the one that waited while its mate ends the one that grew.
- *The answers that the registry saves before a gap.* They are missing where they did not fit `saved_answers`, though the copy that kept running has them. And an answer's size says nothing of a query's rows or memory:
  a count stays one row while its query grows, so a neighbour that has gained a row would be ended for it.

That leaves a new record of each query's need, for which the floor would have to wait, and which cannot say whose a shared text is. It has not been built.

**The cost.** None.

**The test.** `tests/bugs/open/165_*.py` are expected to fail. `tests/bugs/165_end_of_a_gap_starves_a_steady_query.py` guards against the first of those attempts.

**Since then,** [one rule for rebuilds](../one-rule-for-rebuilds.md) has ended what is called open here.
