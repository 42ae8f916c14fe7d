# Bug 722: a query that had waited first seemed to have grown most

**Found by** `tests/hunt/previews.py`, at seed 3 and step 52. It is in 0.7.0.

**How it showed.** A revision let three queries go on, which did not all fit. The one that had gained 8 rows was ended, and two that had gained 42 each lived.
The preview had guessed one of those two. It did list the others as `undecided`, which that script did not look at.

**The cause.** Who has grown is judged by the footprints from when a query began to wait. Those lacked the queries that were waiting already, so all their rows counted as growth.

**The fix.** Such a query keeps the footprint that it had when it left (`tenant/src/footprint.rs`). A preview passes those from gap to gap in the same way.

That did not change the script's run. Its evaluators had restarted while the first query waited, and so had no footprint of that at all. Yet they judged the others as if they could tell.
Such a copy now leaves the verdict to one that has seen them all, as it did for the unseen query itself (`tenant/src/rebuild.rs`). If none has, the tenant keeps up to twice its quota, and a query ends when it next grows.

**Bug 723.** Where a preview cannot tell, it still listed its guess as `broken`, and those queries could live. Now all of that tenant's are `undecided`.

**The tests** are `what_a_query_had_before_an_earlier_gap_is_not_its_growth` and `a_copy_that_has_not_seen_one_of_two_waiting_queries_ends_neither`.
