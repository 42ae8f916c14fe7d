# Bug 556: the table of changes hid a gap

**How it showed.** A sink was down for two retentions. A hole that was open for 5 s meanwhile left no row and no mark, and the manual's "what was exposed yesterday" said that nothing was.

**The cause.** A merged diff was recorded like any other. So are a snapshot, the catching up after a run without `--changes`, and a tenant that was behind: each has only a net change. The statement also answered for times that the sink had not reached.

**The options.** A table of gaps beside it would leave the table itself silent. One row for a gap would need its beginning in JSON, could not be written while the gap is open, and would look like a row of the answer for ever to the statement of 0.6.0, which counts changes.
A marker with `insert` and `delete` would pass any constraint, but programs that use the table as an outbox would act on it.

**The fix.** For each query a `gap` and a `gap_end`, with the same `row`, and the times of the two ends (`sink/src/postgres/gaps.rs`). Earlier statements give what they gave outside a gap, and no column is added.
The manual's statement shows the marker within a gap, and for any time after the sink's own.

**What is left.** A table of the user's own may refuse those rows, by an enum or a constraint. The sink then goes on and only logs the gap. One tenant that is behind marks the time for all tenants.

**The test.** `tests/system/sinks/test_the_table_of_changes_shows_its_gaps.py` runs the manual's own statement.
