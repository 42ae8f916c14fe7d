# Bug 1490: a lag before a failure lost a waiting cursor

**Found by** an independent test of the fix for [1311](bug-1311-a-fork-stopped-at-twice-the-history.md). No release had it.

**How it showed.** A program lagged for 4 s, and then failed for longer than the retention. A watch of one query that read it and one that did not got `410` in place of its merged diff.

**The cause.** The fork's diffs were trimmed before anybody knew that the tenant's cut would be a wait. The history then no longer told since when the answer there had been the same, so the saved one stood for that cut alone, and for no cursor just before it.

**The fix.** A trim that goes beyond the tenant's cut first notes between which cuts the query has the answer of that one. A wait among those is saved for all cursors since the first.

**The cost.** One search of the query's diffs at such a trim. Two cases remain under the cost of 1311, from reading the code and not tried: the note is not in a manifest, and it does not cover a wait after a trimmed diff of the query.

**The test.** `tests/system/history/test_a_lag_before_a_failure_loses_no_waiting_cursor.py`.
