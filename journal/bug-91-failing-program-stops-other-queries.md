# 91. A failing program stops its readers' unrelated queries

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

**Tests.** `crates/compute/tests/query/forks.rs`, and `the_same_holds_while_views_lag_for_long_enough_that_tenants_are_forked`, which checks every event of random runs against a model.
