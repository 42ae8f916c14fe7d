# Bug 1230: questions that ran side by side aborted an examiner

**Found by** an independent test of the fix of 1123.

**How it showed.** Every process may take 300 MiB. Four tenants each asked a question that joins 3,000 rows with themselves. One after the other, each got `429`. At once, they aborted the examiner. 0.8.0 does the same.

**The cause.** Each of the questions that an examiner runs at once could take all of `Capacity::evaluation`. The claims of rivals count only the rows that are loaded.

**The options.** Only the last was built.

1. A quarter for each. That refuses questions which fit when they run alone.
2. One at a time. A preview of ten minutes would hold up every small question.
3. One meter for all. Whichever happens to allocate last fails, so all may fail in turn.
4. **One examination has all, and the others a 32nd each. One that outgrows its share begins again when all is free.** So the answer never depends on what else is asked.

**The cost.** Under a `ulimit`, large questions take turns, and one that came second loads its rows twice. Without one nothing changes.

**The tests** are in `tests/system/memory/test_questions_that_run_side_by_side_kill_no_examiner.py`.
