# Bug 721: a preview forgot a gap that had ended

**Found by** `tests/hunt/previews.py`, at seed 1. It was in no release.

**How it showed.** The preview of a revision that mends a program counted a waiting query's whole answer as inserted, though its diff was empty.

**The cause.** A preview knew only the gaps that are open. If some query also read a program whose earlier gap covered the cut before the open one, there were no rows at that cut.
All queries with that cut then fell back on the registry's saved answers. Since [pins](../pins.md) those may be missing above the floor, and a missing one was taken for empty.

**The fix.** The cut log's status has every gap above the floor, and a query's last cut is the last outside all that it is behind. If a single tenant's gap still hides the rows there,
only an answer that was saved at that very cut counts. Without one the query is `undecided`.

**The test** is `tests/system/preview/test_overlapping_failures.py`.
