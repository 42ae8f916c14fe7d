# Bug 476: a trimmed table of changes showed a deleted row as present

**Found by** a reading of the fix of bug 405, and then reproduced.

**How it showed.** Once a row's insert had been trimmed from the table of changes, the manual's statement gave that row after its delete.

**The cause.** The statement counted a row's changes, and took an odd number for present. The sink's comparison did too, so after a run without `--changes` it could leave a trimmed row's latest change wrong.

**The fix.** The statement asks whether a row's latest change, by `id`, is an insert. The comparison also appends a change where that is not as the answer has it. It keeps the rule of odd numbers beside that, so the old statement still holds for a table that is not trimmed, and a table without `id` still works.

**The cost.** One more look at the catalog for each comparison.

**The test.** `tests/system/sinks/test_a_trimmed_table_of_changes_shows_no_deleted_row.py`, which takes its statement from the manual. It failed before the fix, and passes with it.
