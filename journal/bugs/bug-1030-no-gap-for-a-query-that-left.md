# Bug 1030: a query that left unrecorded got no gap

**Found by** an independent test of the sinks.

**How it showed.** A query left its subscription while the sink ran without `--changes`. The statement then gave its old rows for that time.

**The cause.** The catching up appended that query's deletes at the present time, and only the event's queries got gaps.

**The fix.** The catching up first records a gap for each query that it mends and that the sink no longer has.

**The test.** `tests/system/sinks/test_a_gap_is_recorded_for_a_query_that_left_unrecorded.py`.
