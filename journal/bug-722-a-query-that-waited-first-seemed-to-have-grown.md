# Bug 722: a query that had waited first seemed to have grown most

**Found by** `tests/hunt/previews.py`, at seed 3 and step 52. It is in 0.7.0.

**How it showed.** A revision let three queries go on, which did not all fit. The one that had gained 8 rows was ended, and two that had gained 42 each lived.
The preview had guessed one of those two. It did list the others as `undecided`, which that script did not look at.

**The cause.** Who has grown is judged by the footprints from when a query began to wait. Those lacked the queries that were waiting already, so all their rows counted as growth.

**The fix.** Such a query keeps the footprint that it had when it left (`tenant/src/footprint.rs`). A preview passes those from gap to gap in the same way.

**The test** is `what_a_query_had_before_an_earlier_gap_is_not_its_growth`.
