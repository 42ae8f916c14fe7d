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

## Steps far beyond a limit

Three cases were left, by reading: rebuilds after a gap, rows of public views, and two limits at once. A test now compares a tenant that has a past, groups and little fuel with one that is loaded afresh and has no groups. It showed all three.

| queries, in 300 random cuts each | disagreed before | now |
|---|---|---|
| beyond both `rows` and `memory` | 5 | 0 |
| beyond `memory`, with long answers | 2 | 0 |
| public views grow | 22 | 0 |
| other keys of public views are read | 14 | 1 |
| all of those | 6 | 0 |
| after a gap | 12 | 1 |
| after a gap, with all of those | 10 | 0 |

**The cause.** The early verdict was sure only for one measure at a time, and fetched rows still met a shared ceiling. So it mattered which queries had run by then, and a group runs all its members at once.
Queries that came back from a gap were judged as they came: shape by shape while they could share plans, and by id otherwise.

**The fix** (`tenant/src/overload.rs`, in place of `early_verdict.rs`). No query is ended for the others within a step. Beyond twice the limit, those that have run drop their rows, and the rest still make the step, each held to its own limits.
Then all are rebuilt alone by id, from a state that has no past, and those that have grown most are ended whenever twice the limit is passed again. Queries that come back from a gap always come shape by shape.

| option | why not |
|---|---|
| Make the step again in a fresh engine, as a preview does. | It needs every query's rules, and the version before of each public view. An evaluator keeps neither. |
| Judge each measure over all queries, with the ended ones counted. | It ends more than is needed, and shared texts and cached rows do not add up. |
| Rebuild all at once, without letting the rest make the step. | A rebuild is not held to `work`, so a runaway among them could take thousands of quotas. |
| Also rebuild all if a cache's update did not fit. | It was built. It lost the credit for a key that a query has left, which a test holds, and no seed needed it. |

**The cost.** A step beyond twice a limit rebuilds all of its tenant's queries once. That was not measured.

## That fix missed an overflow

It was dca99cc6, and 6dae7d7c took it out: `queries_that_share_their_shapes_agree_with_those_that_do_not` failed at seed 1392, where one of two tenants did not report a query's overflow.

**The cause.** The fix made the queue of runs pause whenever a group had been split. The changes were then routed again for the members that had been rewound, while a query that had run out of fuel still waited.
That one had no reads, so the new routes had nothing for it, and it missed its cut. It was the fault of seed 604 above, and could have lost a diff as well as an error.

**The fix.** Changes are routed again only when no query waits, and an assertion says so.

## The last disagreements

Two of 2,100 cuts still disagreed, and more seeds showed eight more. Now none of 14,000 does (`SEEDS=2000`).

| seeds | cause | fix |
|---|---|---|
| 16 and those eight | A group failed after it had fetched rows, which count only once the views are committed. So the other groups were dissolved only then, and their members seemed not to have grown. | Groups are dissolved before the views are committed, if the tenant would be beyond its limit with those rows and with the texts that its views lose. |
| 123 | A member's footprint counted the column of its id and the group's indexes. | A footprint counts a row's own values and a fixed amount. |

The first guess for seed 16 was the credit for cached rows that a restarted query had read, which was shared out by estimate. That credit is now exact, as the keys are noted before the restart. It mended no seed by itself.
