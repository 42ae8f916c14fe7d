# Bug 1029: an empty table of changes got no gap

**Found by** an independent test of the sinks.

**How it showed.** A sink had recorded only empty answers. A hole opened and closed while it ran without `--changes`, and the manual's statement said that nothing was exposed.

**The cause.** A gap began at the table's entries, and was left out if there were none.

**The fix.** The sink's row has the time of its first event, `began`, and a gap with no entry to begin at begins there. It begins at its own query's last entry, and no longer at another's.

The statement had two such holes of its own. It took the time before the first event for known, and likewise the time of a sink that is running without `--changes`. Both now give the marker.

**Why not from `-infinity`.** A table that is partitioned by time would refuse that row, and with it the event's other gaps.

**The test.** `tests/system/sinks/test_a_gap_is_recorded_though_the_table_is_empty.py`.
