# 79. A rebuild ended a healthy query

**How it showed.** Killing the standby evaluator ended a query at both copies. So did a periodic trial rebuild, with no fault at all.

**Cause.** A run from scratch had 4 or 12 quotas of work, but can need N² where growing took N. It was also charged at once for every symbol that it only tested.
Siblings: a run that was short of fuel, or of its share of memory, started from scratch under the same limits, and the cuts after the floor were judged again by a copy with another past.

**Fix.**
- The floor waits for every verdict, so a query has passed the cut at which an evaluator starts, unless an epoch begins there. That holds when both copies restart, and needs no record.
  Its rebuild makes attempts with 8 times more work each (`engine/src/tenant/rebuild.rs`). Those after the first run on four threads of their own.
- An abandoned run is *rewound*: the query is rebuilt at the cut before, and then makes its step, which is judged like any other.
- The cuts that were taken before the evaluator started have 12 quotas of work.
- A symbol that no row takes is freed as soon as its register gets the next (`symbols/temporaries.rs`).
- Trial rebuilds are gone. Deleting a query now stops its run.

**Cost.** A query may grow until its rebuild takes hours, for which its own tenant waits, and an upgrade or a reshard up to `tenant_lag`. Failed attempts can double that time.
A runaway that comes while both copies are down gets 12 quotas. A rewind adds a step to each run from scratch. No format changes.

**Left.** No count tells a long rebuild from a runaway, so [the attempts have an end](../docs/limits.md#how-a-query-is-judged). It is nearer where nobody has judged the cut, as at the end of a gap.
It is far for a runaway whose tenant has let the floor pass, if both copies then restart.

**Tests.** `engine/tests/delta/rebuilds.rs`, whose last test grows random queries to their very limits, and `a_long_rebuild_at_both_copies_ends_no_query` in `compute/tests/query/isolation.rs`.
Two tests of `budgets.rs` expected trials, and now expect none. The runaway of `the_symbols_of_a_runaway_are_freed_however_full_its_tenant_is` now stores its symbols.
