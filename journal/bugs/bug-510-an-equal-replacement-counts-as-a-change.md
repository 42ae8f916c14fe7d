# Bug 510: a replacement by the same rows counted as a change

**Found by** an independent check of a record against the promises.

**How it showed.** After `write --replace` of the rows that were there, a write with `if_positions` got `source_changed`.

**The cause.** A row that one transaction took out and put back counted as a change.

**The fix.** The digest of all rows, which the source keeps anyway, must differ too. It costs nothing. A replacement in several parts still counts, as each part is a transaction that changes rows.

**The test.** `tests/system/gateways/test_an_equal_replacement_is_no_change.py`, which failed before the fix.
