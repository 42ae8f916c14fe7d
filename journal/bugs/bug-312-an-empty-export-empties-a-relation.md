# Bug 312: an export that printed nothing emptied a relation

**Found by** an independent test as a new user.

**How it showed.** `write --from true --replace` deleted every row, and exited with 0.

**The cause.** Commands were exempt from `--allow-empty`, as their exit status was thought to tell. The manual made no such exception.

**The fix.** There is no exception. A script whose export may rightly be empty now needs `--allow-empty`.

**The test.** `tests/system/files/test_an_export_without_rows_empties_no_relation.py`. `test_saved_files.py` had asserted the bug, and now gives the flag.
