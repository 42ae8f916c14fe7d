# Bug 91: a failing program stops its readers' unrelated queries

**Found by.** The review of 0.2.0.

**How it showed.** A tenant had one query over a program that ran away, and one over a source. The second got no diff until the program had filled its memory: 25 s at 2 GiB.

**Cause.** A tenant has one engine and one cut, which is the least of the views that any of its queries reads. Queries are suspended only once a gap has begun.

**What was dropped.** To begin the gap earlier would fail programs that are only slow. To suspend the readers at an evaluator's own guess would merge diffs that
another copy sends one by one. To split a tenant into several engines would need a way to merge them, and would make a quota's verdict depend on timing.

**Fix.** A tenant that waits for a view which is a second behind is forked, if it has a watch that reads no such view. The fork is a second `Tenant`, with a copy of the other views' rows and
backlog, that evaluates the other queries from scratch and runs ahead. It makes the diffs that the tenant will make later, and whichever is first adds them to the history.
A watch goes as far as the fork if that has all its queries, and else as far as the tenant, so it still sees one cut. Only the tenant fails queries, saves answers and drops history.
So the fork is simply dropped when the tenant has caught up, or made anew when other views lag.

**Cost.** The other queries wait for about a second, and for their evaluation from scratch. While it lasts, a tenant takes up to twice its memory and history, and those queries
are evaluated twice. That also happens in a storm in which a program takes more than a second. No format changes.

**Tests.** `crates/query/tests/query/forks.rs`, and `the_same_holds_while_views_lag_for_long_enough_that_tenants_are_forked`, which checks every event of random runs against a model.

**A later attack on the fix** found no wrong event, and these faults. Each but the last has a test.

- Every tenant that waited was forked at once. The reference storms make views lag for longer than a second, so thousands of tenants would have been copied and rebuilt just as their
  storm arrived. Forks are now made out of an allowance of rows that doubles while the lag lasts. That costs a large tenant's other queries a few seconds more.
- A fork's diffs counted against `history`, and could not be trimmed. So the older diffs of the tenant's other queries were, and their cursors answered `410`.
- A read that had been given to a fork stayed there while that was rebuilt, though its tenant had come to the cut.
- A fork forgot that its tenant's quotas had once been higher, and so let go of a query that resumed after a gap.
- A fork that was slower than its views had a backlog without a bound, as it cannot skip. It is now dropped once its tenant and the floor have passed it.

The simulation made two forks in 120 runs, and the random test passed without any. Both now count their forks. `crates/sim/src/forks.rs` has runs that make many, and
`the_same_holds_of_forks_while_views_have_gaps_and_the_floor_rises` adds gaps and the floor to the random test. The tests of `forks.rs` were seen to fail without forks.
