# Bug 70: the indexes of a public view were charged to nobody

**Found by.** The review of 0.2.0.

**How it showed.** One query that searched a public view by 500 sets of columns added 1.3 GiB to both copies, which stayed after its deletion.

**The cause.** An index cost its reader only work. Unused ones were dropped only when the view changed. Also, an index was built under the view's lock, for which
the evaluator's own thread waits, and that thread entered each change in all indexes.

**The fix.** A tenant is charged 64 bytes for each row of the view and each index that it uses, before the index is built, and whoever has built it. Two indexes on one
column are free for each view, so a small tenant can look up keys of a large view, and a view has only as many of those as it has columns. A tenant has at most 32 keys on a view.
An index stops following a view that outgrows what its readers could pay, and their queries end. Unused indexes are freed within a second, and before another is built.
Every use of the lock is limited to 1,024 rows, and the more indexes a view has, the smaller are the deltas that go to another thread.

**The cost.** A query that uses more indexes than its quota pays for now ends, also at the upgrade. A query on a public view of over 50,000 rows starts in the pool.

**The test.** In `crates/engine/tests/delta/sharing.rs`, the first three; `an_index_is_freed_with_its_last_reader` in `public.rs`.
