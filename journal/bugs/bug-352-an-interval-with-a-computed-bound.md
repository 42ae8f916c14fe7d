# Bug 352: an interval with a computed bound was scanned

**Found by** an independent test of the core.

**How it showed.** With 30,000 disjoint blocks, one write of an address in each ended this query at the default quota `work`. A program with such a rule once held its readers for about 50 s, and then failed for its work.

    q(ip) :- block(first, size, _), address(ip), first <= ip, ip < first + size.

**The cause,** from `check --explain`. For a change of `address`, the plan is `scan block`. The index of intervals needs both ends as columns of one table (`engine/src/planner/interval.rs`),
and no relation is added for a computed bound, as one is for a computed key.

In a query there was a second scan. The rule that finds an overflow of `first + size` has only `first <= ip` to join on, and no suspicion guarded it.

**A fix that was undone** (4227c393, 55ea3780). An end in the index of intervals could be a sum of expressions in the row's numbers. And a query that joined on an interval got a suspicion without that join.

| option | why not |
|---|---|
| Add a relation with the bound as a column, as for a computed key. | Each query would be charged a row for each block. A thousand stored queries that each look up one address would have been ended by the upgrade. |
| An index on a start and a length. | It leaves out `center - radius`, `2 ^ (32 - length)` and `minutes * 60`. |
| Count such an index like any other. | This was the first form. Each constant makes another index, so the eleventh stored query with its own factor would have failed. |

So a tenant had four such indexes for each view, which counted for nothing. A further query scanned.

**Why.** An independent test of the fix found three faults. They end healthy queries, which is worse than a bug with a way round.

| fault | its test, in `tests/system` |
|---|---|
| An atom with an interval takes no part in the adaptive join order. A query that was linear became quadratic, and ended for `work`. | `language/test_a_join_with_a_computed_bound_keeps_its_adaptive_order.py` |
| The four indexes went to the queries that were compiled first. A restart took one from a healthy query, and a preview had one that the evaluator lacked. | `quotas/test_a_querys_work_does_not_depend_on_its_tenants_past.py` |
| On derived relations and in programs, each such index was charged 40 to 48 bytes a row. A query and a program that fitted under 0.6.0 failed after the upgrade. | `quotas/test_computed_bounds_take_no_memory.py` |

A new index is either charged, and ends what fitted, or free, and then needs a cap that does not depend on the past. No simple rule for that was found.

**The fix** adds no index. The scan gets a [sieve](../joins-on-computed-values.md), which works out each block's bounds once for a join, and sorts them. That serves any bounds, also `ip - first < size`, and texts such as those of `ip_first` and `semver_key`.
The rules that find a query's overflows get one too. The three tests above still pass.

**The cost.** Such a join runs on one thread. A write of one address still reads all blocks, so a large table that is often asked is better off with both bounds in columns.

**The tests.** `tests/system/language/test_an_interval_with_a_computed_bound_is_joined.py`, and `crates/engine/tests/delta/pairs.rs`.
