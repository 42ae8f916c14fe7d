# Bug 1122: each revision within the retention costs more than the last

**Found by** an independent test of the operator's tools.

**How it showed.** With 4 MB of rules, four changes of a quota took 7.7, 13.3, 19.5 and 27.3 s of CPU, and a later one failed.

**The cause.** Every catalog stores the whole text of every revision within the retention.

**Open.** No fix has been tried. It needs a stored catalog that has each text once.

**The test.** `tests/system/size/test_a_quota_changes_at_once_however_many_have_before.py`, which is expected to fail.
