# Bug 1080: a query that shared rows never came back

**Found by** an independent test of quotas.

**How it showed.** Two queries went through one public view, whose rows took over half of their tenant's `memory`. One overflowed for a moment, and stayed failed, though the same text could be registered at once.

**Cause.** A trial had an engine of its own, with only the room that the other queries left. There it paid again for the rows, indexes and texts that it would share with them.

**Fix.** Once a query has lacked memory in a trial, its next trials rebuild the tenant's other queries first, and add it beside them under the whole quota, as a registration does.
To try it in the tenant's own engine would need no copy, but would stop the tenant's other queries at each attempt.

**Cost.** Such a trial copies all views that the tenant reads, and takes up to its `memory` again. It rests ten times as long as it has run, like any other.

**Test.** `system/quotas/test_a_query_that_shares_rows_comes_back.py`.
