# Bug 122: the indexes on a tenant's own views were charged to nobody

**Found by.** A developer, by reading.

**How it showed.** It was found by reading, as a sibling of bug 70. Thirty indexes take about 400 bytes for each row of a view, whatever the quota.

**The cause.** Only their number was limited.

**The fix.** Beyond eight on one view, each is charged 16 bytes a row, before it is built and before the view grows. The last one's readers end if that does not fit, and the records shed its links.

**The cost.** A query that needs more than its quota pays for now ends, also at the upgrade.

**The test.** `indexes_on_a_tenants_own_view_are_charged_but_for_eight` in `crates/engine/tests/delta/sharing.rs`.

**A later attack on the fix** made 30 indexes on an empty view and kept only the last. The links of the others stayed in each row, uncharged, and a million rows took the evaluator to
660 MiB in place of 218. An index's links no longer have to be at the place of its number, so those of any dropped index are shed, at the latest with the next change once there are more than four.
That costs a copy of the table. Its test is `a_dropped_index_leaves_nothing_in_the_records_though_a_later_one_stays` in `crates/store/src/table/index.rs`.
