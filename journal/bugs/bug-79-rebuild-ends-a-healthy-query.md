# Bug 79: a rebuild ended a healthy query

> **Partly replaced.** [A query that fails now has a gap](../a-query-has-a-gap.md), and blame is no longer exact.

**Found by.** The review of 0.2.0.

**How it showed.** Killing the standby evaluator ended a query at both copies. So did a periodic trial rebuild, with no fault at all.

**Cause.** A run from scratch had 4 or 12 quotas of work, but can need N² where growing took N. It was also charged at once for every symbol that it only tested.
Siblings: a run that was short of fuel, or of its share of memory, started from scratch under the same limits, and the cuts after the floor were judged again by a copy with another past.

**Fix.**
- The floor waits for every verdict, so a query has passed the cut at which an evaluator starts, unless an epoch begins there. That holds when both copies restart, and needs no record.
  Its rebuild makes attempts with 8 times more work each (`tenant/src/rebuild.rs`). Those after the first run on four threads of their own.
- An abandoned run is *rewound*: the query is rebuilt at the cut before, and then makes its step, which is judged like any other.
- The cuts that were taken before the evaluator started have 12 quotas of work.
- A symbol that no row takes is freed as soon as its register gets the next (`symbols/temporaries.rs`).
- Trial rebuilds are gone. Deleting a query now stops its run.

**Cost.** A query may grow until its rebuild takes hours, for which its own tenant waits, and an upgrade or a reshard up to `tenant_lag`. Failed attempts can double that time.
A runaway that comes while both copies are down gets 12 quotas. A rewind adds a step to each run from scratch. No format changes.

**A later attack** on the fix found four faults, which are mended.
- A query that had grown by dear rows was still ended at the end of a gap, or by a skip. It now also has twice the work of its steps there.
- Four tenants' runaways could keep all four threads for hours, and every long rebuild waited. Each order of magnitude now has four.
- After a tenant's long rebuild, its next query made the evaluator tell the gateways again that it had not loaded.
- The plans of restored queries had no limit at all, though a tenant that has let the floor pass has them unjudged. They have that of a rebuild's memory. No test comes near those 2 GiB.

Each mechanism was then disabled in turn. No test needed the work of a replay, or that a deletion reaches the run. Both now have one, in `query/tests/query`.

**Two more ways in** were mended later.
- An evaluator that started while the logs were down found no replica to survey, and so replayed with no margin of work. To repeat the survey would not do, as a replica that has just started may offer less than was served.
  It now asks the cut log's leader for the latest cut, and has the margin until that answers. So one that cannot reach the leader gives a runaway 12 quotas.
  The test is `a_cut_that_is_replayed_has_that_margin_though_the_logs_start_last`.
- After a restore, or a start within a gap, nobody has judged the cut and the evaluator has not seen the query grow, so a dear query was ended. That it was healthy before does not tell it from one that has since
  come to run away, and the limit of a passed cut would let that stop its tenant for days. So what is carried over is a number: from format 8 the registry records the work with which a query has grown, and a backup has that.
  It costs an entry each time that work doubles, from 6 quotas on, and a runaway at such a cut may take up to twice as long as at an evaluator that has seen it grow.
  The tests are `a_query_that_grew_slowly_outlives_a_start_within_a_gap` and `…_a_new_epoch` in `sim/src/rebuilds.rs`. The engine's `…_a_start_at_a_cut_that_nobody_has_judged` now passes the record on.

**A later attack**, by a tester of the fixes of queries and programs, used three atoms in place of two. Each write was cheap, so nothing was recorded, but from scratch the join took *n*³, and a gap or a restore ended it.
The allowance for pairs of rows now follows the query's rules: the rows of the largest view, to the power of the most rows that a rule joins (`degree` in `rebuild.rs`). It has the same end, at 1,024 quotas.
The cost is that a runaway with many atoms reaches that end with fewer rows, and its own tenant waits for that. The test is `a_rebuild_may_take_a_higher_power_of_the_work_of_growing_where_nobody_has_judged`.
A join that takes more than 1,036 quotas from scratch is still ended at such a cut, unless it has been rebuilt before.

**Tests.** `engine/tests/delta/rebuilds.rs`, whose last test grows random queries to their very limits, and `a_long_rebuild_at_both_copies_ends_no_query` in `query/tests/query/isolation.rs`.
Two tests of `budgets.rs` expected trials, and now expect none. The runaway of `the_symbols_of_a_runaway_are_freed_however_full_its_tenant_is` now stores its symbols.

## Costly filters, and thousands of quotas

**How it showed.** A restore or a gap still ended two kinds of healthy query: a join of three atoms with a `match`, at about 139 quotas, and any query that had grown by over 1,024 quotas.

**Found by.** A tester of the fixes of queries and programs.

**The cause.** A combination of rows was given 8 units, whatever the rules did with it and however many rules met it. And what steps earn had a fixed end, as they may only have churned.

**The fix.** The cost of a combination is measured. The joins count the rows and numbers that they try, and an attempt that runs out gives the next twice its work for each of those. The plan would not do, as a test costs by its texts.
The combinations count once for each rule that joins the most rows. Steps earn beyond the fixed end as far as the views account for them: the dearest step, once for each row.

**The cost.** A runaway over many rows that has dear filters gets to its 1,024 quotas with fewer rows. One that has run for long over many rows may get twice the work of all its steps, and up to twice that from a record.
Only its own tenant waits for that, which can delete it. The joins have one more counter.

**The test.** `tests/bugs/079_a_costly_filter_ends_a_join_at_a_restore.py`. In `engine/tests/delta/rebuilds.rs`: `a_combination_of_rows_has_the_work_that_its_filter_takes`, `a_query_that_grew_with_thousands_of_quotas_outlives_such_a_start`,
and for the other side `steps_that_only_churn_earn_a_runaway_no_more_for_going_on`.

**Given up.** A join that was cheap to grow, but takes over 1,024 quotas from scratch, is still ended where nobody has judged the cut. So is one whose combinations each enumerate a `range`
(`tests/bugs/open/079_a_range_ends_a_join_at_a_restore.py`, which is expected to fail).
The measured allowance is the attempt that failed for it: `known_issue_a_join_that_was_cheap_to_grow_may_take_thousands_of_quotas_from_scratch` gets all that the allowance can give, and is expected to fail.
Only the end itself stops it, and that cannot go. The same rules over views of the same sizes are a true runaway if the rows that came within the gap join in every way, and their past and their first 1,024 quotas are the same.
Three views of 10,000 rows would then stop their tenant for 10¹² combinations. So [the attempts have an end](../../docs/limits.md#how-a-query-is-judged), which is hours at the default `work`, and a higher `work` moves it.

A backup of a format before 8 has no records. The end is far for a runaway whose tenant has let the floor pass, if both copies then restart. That tenant may then keep twice the default of `rows` and `memory`.

## Unions and facts before a join

**How it showed.** A restore ended a query that united three views of 150 rows and joined that with two more, far below 1,024 quotas.

**Found by.** A tester's attack on the fix.

**The cause.** A derived relation was taken to have as many rows as its largest rule. A union of three views has three times that, and a table of facts was taken for one row.

**The fix.** Each degree has a factor (`Joins` in `rebuild.rs`). A rule's is the product of its atoms', and a relation's the sum of its rules' and facts'. A recursive relation has that sum for each column.

**The cost.** A runaway with many rules or facts gets to its 1,024 quotas with fewer rows, the more so as rules of a lower degree count like those of the highest. Only its own tenant waits for that.

**The test.** `each_rule_and_fact_of_a_relation_adds_to_the_combinations_of_its_readers` in `engine/tests/delta/rebuilds.rs`, and `tests/bugs/079_a_union_ends_a_join_at_a_restore.py`.

A tester of that fix found the same of a relation that gets its rows from a small `range`. One with constant bounds and up to 256 numbers now counts as so many facts. The test is `tests/bugs/079_a_small_range_ends_no_join_at_a_restore.py`.

**Since then,** [one rule for rebuilds](../one-rule-for-rebuilds.md) has ended the two cases that are called open here. A bound remains, and so does the bug.

**That bound was looked at once more,** and nothing was built. A query that has grown by more than 16,384 cuts, each nearly a quota, needs more than the bound in any order of joins. Where nobody has judged the cut, it cannot be told from a runaway, which must be ended.
So no finite bound ends the bug. The case of the test is narrower: its joins are cheap from the changes of one view, and dear from scratch.

## Starting from the filter

**The cause.** A query counts a read for each partial result that comes to a view, so growing it has met each of those once. What a rebuild adds is the rows that it scans for each of them, only to drop them by a filter on that atom alone.
As changes, those rows were dropped before any join.

**The fix.** A rebuild that runs out of work gets a second attempt (`engine/src/eval/from_filters.rs`). Each rule runs only as far as its reads of the last filtered view, and the join from a change of that view then takes all its rows.
That gives the same derivations and reads, so the query is no different afterwards.

| option | why not |
|---|---|
| Plan the rule anew, from another atom. | Its reads, and so its memory and its later work, would differ between two copies. |
| Try each atom in turn. | A runaway would get the bound once for each. |
| Always start from the filter. | It was tried, as a check. The engine's 180 tests of queries found no wrong row, but two found other amounts of work. |

**The cost.** The first attempt is spent in vain, and a runaway with such a filter gets twice the bound.

**The tests.** `test_a_join_that_was_cheap_to_grow_outlasts_a_restore_whatever_it_takes_from_scratch` was expected to fail. `a_rebuild_that_runs_out_of_work_starts_again_from_the_view_that_is_filtered` is its quick form, and fails without the second attempt.

**What is left** is the bound itself, for a query that needs more than 16,384 quotas in either order. As shown above, no finite bound ends that. `known_issue_a_query_outlives_a_restore_however_many_cuts_it_grew_by` is expected to fail.
