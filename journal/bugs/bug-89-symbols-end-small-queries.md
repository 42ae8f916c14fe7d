# Bug 89: symbols that no query needed ended a tenant's small queries

**Found by.** The review of 0.2.0.

**How it showed.** After a runaway had been ended, or once a view that nothing read had 20 MB of texts, a tenant with 16 MiB could not run `q(1).`

**The cause.** All symbols counted against the quota, though the rows of views do not. And a sweep waited until they had grown by half, which a tenant that is two thirds full never reaches.

**The fix.** The symbols of a tenant's own views count against nothing. A sweep is also due once the symbols that may be garbage take a quarter of the room that is left, and all may be once a query has been removed.

**The cost.** Each sweep marks the views twice, and a tenant near its quota is swept more often.

**The test.** `the_symbols_of_a_runaway_are_freed_however_full_its_tenant_is` and `the_texts_of_a_tenants_own_views_count_against_nothing` in `crates/engine/tests/delta/sharing.rs`.
