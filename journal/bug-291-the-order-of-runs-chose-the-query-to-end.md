# Bug 291: the order of their runs chose which queries ended

**Who found it.** It was a known issue of 0.6.0. An independent test of those brought it about at will.

**How it showed.** A preview listed three queries of four as broken, and the revision ended another three.

**The cause.** The verdict on a tenant's quota comes when all its queries have run, and does not depend on their order. But until then they shared a ceiling of about twice the quota, and whichever ran
when that was reached was stopped as a runaway. They ran in the order of their slots, which are used again, and so differ between a preview, a copy that has restarted and one that has not.

**The fix.** A query is never stopped for the rows of others. Those that have run are held to the quota instead: once they alone exceed it, the verdict is sure to end the one that has grown most, so that is done at once
(`tenant/src/early_verdict.rs`). The result is the verdict's in any order. Queries also run in the order of their ids.

| option | why not |
|---|---|
| Only run them in the order of their ids. | Shared plans and parallel runs still change the order. And a query that has grown little would end for coming late. |
| Let the members of a group that is split keep their places. | It was tried. The changes are then routed again while an interrupted query has no reads, and that one missed its cut at seed 604 of the cross-check. |
| Only drop the ceiling of rows. | Thousands of queries could each take a quota, until the ceiling of memory chose by the order again. |

**The cost.** Within a cut a tenant may have three times its `rows`, and more with shared plans, within the same ceiling of memory.

**The tests.** `those_that_gain_most_rows_end_until_the_rest_fit_whatever_the_tenants_past` compares 500 random tenants with the rule. `tests/system/preview/test_which_queries_end.py` has real processes.

## Memory

A test of that fix showed the same for `memory`, with two queries and no shared plan. It had two causes. Unswept texts hid growth, as [bug 232](bug-232-what-a-public-view-gains-is-nobodys-growth.md) tells.
And the queries still shared one ceiling of bytes, against a meter that counts what a table has taken, which depends on its past.

**The fix.** A query that runs alone has the same room, whatever the others have taken in that step. Once the step has added more than the quota, shared plans are dissolved and those that have run are ranked as the verdict would.
The ones whose own tables, reads and new texts do not fit beside those that have grown less are ended. The encoded answers are judged in the same way.

| option | why not |
|---|---|
| End the query with which the exact need passes the quota. | That is the same everywhere, but ends one for coming late. |
| Keep the ceiling, make room when it is met, and run that query again. | Queries that have yet to run may hold a whole quota, and then there is no room to tell which of two has grown more. |
| Measure each query alone, and drop it again. | It keeps the ceiling, but rebuilds every survivor, and loses the reads that say whose a cached row is. |

**The cost.** At a cut that ends one of several growing queries, a full tenant may briefly hold 3.3 times its `memory`, where it was 2.25. That is by the limits, and was not measured. A single runaway gets no more than before.

**The tests.** `memory_ends_the_same_queries_whatever_the_tenants_past` compares a fresh tenant with one that has garbage, other slots, shared plans and too little fuel.
`tests/system/preview/test_a_preview_names_the_query_that_memory_ends.py` was seen to fail with ccd38e1d.

## Views that no query reads

An independent test of the fixes showed that a preview could list a query for `memory` which the write did not end. Texts that a tenant's own views hold are free (`tenant/src/garbage.rs`).
An evaluator has all those views, while a preview loaded only those that queries read.

A first fix had the preview load the other views too. But an evaluator does not wait for a view that no query reads. While such a view was late, its texts were charged, and two copies could end different queries.
Another independent test showed that this took no fault. If one write put the same texts into a view that is read and into one that is not, the two raced: of 24 like tenants 4 had their query ended, and the preview listed all.

**The fix.** Only the views that the tenant's queries read make a text free. The tenant waits for just those, so every copy and every preview has the same rows of them. The preview's second load is gone.

Only a sweep finds the exact charge, and none was made while the tenant seemed to fit. So a text that an own view had brought stayed free after that view had deleted it, at an evaluator but not in a preview.
The tenant now keeps a bound on the texts that may have come to be charged since its last sweep, and sweeps before a verdict that they could change.

| option | why not |
|---|---|
| Wait for all of a tenant's views. | A slow program would delay the queries that do not read it. |
| Wait for an unread view if it has only the sources of those that are read. | It ends the race, but not the case of a late program. |
| Wait only when a query is about to end. | Early verdicts and the meter cannot be undone. And a late delete would still hide a charge. |
| Charge the texts of public rows whatever the own views have. | It ends more queries that lived, and texts that queries make would still need a rule. |

None of those was built.

**The cost.** A tenant that fitted only thanks to an unread view is now beyond its quota, as it always was by the manual's count. It keeps what it has, and a query ends when it next grows.
The same goes once a view's last reader is deleted, fails or waits in a gap. Deleted rows of own views and rows with made texts are read once more at each cut, and a tenant that is nearly full is swept more often. That was not measured.

**The tests.** `test_unread_views_change_no_verdict.py` and `test_a_write_to_an_unread_view_ends_what_its_preview_lists.py` in `tests/system/preview`. Five of their cases were seen to fail with 350a23fa.
The test of a lowered quota had expected the texts of an unread view to be free. It now checks the preview against what the revision then does, with and without a reader.

## What is left

These are by reading, and none has been shown.

- Queries that are rebuilt together, after a gap or a skip, still share one ceiling. A shared plan runs at the place of its first member there.
- So do rows that queries fetch of public views, which cannot be freed within a step. Their ceiling is now a quota higher.
- A cut that takes a tenant far beyond two limits at once, of its rows, its bytes and its answers, may end a query early for the one, though the verdict on the other would have made room for it.
