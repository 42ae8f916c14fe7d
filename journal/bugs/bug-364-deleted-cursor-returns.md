# Bug 364: a running sink writes a deleted cursor back

**Found by** a search for more of bug 308.

**How it showed.** After `TRUNCATE cutwater_sinks, alarms`, the sink went on as if the table still had its rows.

**The cause.** The compare-and-set was an upsert, which compared nothing if there was no row.

**The fix.** It inserts only if the sink expects no cursor.

**The cost.** One more look-up for each event.

**The test.** `tests/system/sinks/test_brake.py`.
