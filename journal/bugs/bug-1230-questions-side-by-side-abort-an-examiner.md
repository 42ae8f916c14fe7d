# Bug 1230: questions that run side by side abort an examiner (open)

**Found by** an independent test of the fix of 1123.

**How it shows.** Every process may take 300 MiB. Four tenants each ask a question that joins 3,000 rows with themselves. One after the other, each gets `429`. At once, they abort the examiner. 0.8.0 does the same.

**The cause, from reading.** Each of the four questions that an examiner runs at once may take all of `Capacity::evaluation`. The claims of rivals count only the rows that are loaded.

**Not tried.** A quarter for each would refuse questions that fit when they run alone. The evaluations should share one budget.

**The test.** `test_questions_that_run_side_by_side_kill_no_examiner.py` is expected to fail.
