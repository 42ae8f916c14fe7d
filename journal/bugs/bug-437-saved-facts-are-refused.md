# Bug 437: `--replace` refused what `cutwater show` had printed

**Found by** an independent test of the fix of bug 409.

**How it showed.** Facts whose last symbol began with the number of the others, such as `2 high`, were refused with no way on.

**The cause.** The line was taken for a count of rows, which only quotes could deny. Facts have none.

**The fix.** That doubt is raised in facts only below a header, as a printed table has one.

**The cost.** In facts without a header, a count is known only by its word for rows, as in `(2 rows)`.

**The test.** `tests/system/files/test_replace_tells_rows_from_what_is_none.py`. It fails without the fix.
