# Bug 227: a restart or a small deletion ended longest paths that were far within their quotas

**How it showed.** A query of longest paths over 20 chains of 1,500 jobs had grown write by write to under 1% of the default quotas. A restart of its evaluator ended it for `rows`, for good. So did deleting the first link of each chain.
A restart likewise failed a program that held 15% of its `memory`, and no trial got it back. 0.4.0 has it too.

**Found by.** A tester of the core.

**The cause.** Each sweep of the pruner's queue improved every job by one hop, and the displaced rows and their candidates went only at the end of the step. So the step held jobs × depth rows, 45 million, to leave 90,000.

**The fix.** Displaced rows are collected between sweeps, in any run: they are deleted with what follows from them, and the records that came and went in this step are freed. The first collection follows the first sweep that displaces a row, and each
further one waits until the touched rows have doubled. That depends on counts of rows alone, and not on threads, garbage or the room that is left.

The end of a step could not simply be repeated. There a group that loses its row falls back on its best candidate. Between sweeps that would start each job from 0 again, and a cycle that improves up to a bound would start again for ever.
So groups fall back only once the queue is empty, and nothing is collected from then on. Meanwhile they take what the successors derive, as in Tarjan's subtree disassembly, which also makes a chain's work linear.

**What is left. The bug is open** for programs with `workers`, whose dataflow keeps the best row of every round for as long as it runs, restart or not. Nothing has been tried: the rounds are what differential dataflow updates by, so it needs another way to recurse.
The way on is to leave `workers` out, or to give the depth 0 only to jobs that follow no other.
In one process, what follows from a cycle that improves up to a bound is still held until the step ends, as that cycle needs the rows that it displaces.

**The cost.** Where a row's successor follows from it, or leads to the same rows, a collection deletes rows that are then derived again. So such a recursion may count more work than before. A recursion whose numbers never improve along a path has one sweep, and is as before.

**The test.** `longest_paths_hold_few_more_rows_than_they_leave` in `crates/engine/tests/delta/subsumption.rs`, from scratch and after a deletion. Its neighbours have the cycle, and six such recursions on random graphs against the reference.
A collection has no least size, so the random programs of `cross_check.rs` meet it too. `tests/bugs/open/227_workers_keep_every_round_of_longest_paths.py` is expected to fail.

**A later attack.** A tester of the fix found that it made a healthy recursion quadratic: one row improved in every sweep, and 20,000 behind it were collected and came back unchanged each time.
A collection now also waits until a sixteenth as many rows have been displaced as the last one removed. So a recursion with over sixteen candidates for each displaced row is collected ever more seldom, and may hold as much as it did before the fix.
The test is `tests/bugs/227_a_large_part_behind_a_deadline_is_derived_seldom.py`.
A tester has shown that remainder, in `tests/bugs/open/227_longest_paths_with_many_links_into_each_job.py`.

**Many links into each job.** A displaced row paid for sixteen collected ones, but with forty links it takes forty candidates along. Those do not come back, as its successor has replaced them, and to derive them has cost as much as to delete them.
So now each of them pays for sixteen too (`Replaced` in `pruning.rs`). They are counted from the displaced rows up to the first round with a chosen row, or with one that has another derivation: the part behind a deadline begins there.
To count only chosen rows would have been shorter, but a large part in a relation without subsumption would then be collected in every sweep.

Such a recursion is collected more often, and so may count more work. `test_longest_paths_with_40_links_into_each_job_fit_the_rows` was seen to fail with ccd38e1d, and `so_do_those_with_many_links_into_each_job` has up to 100.
The cycle and the workers were not looked at again.

**The cycle** is two cases. Without a bound it is a true runaway: each way round makes every path longer, so no path is the longest, and no quota is enough. The error only said that the operator can raise the quota.
It now adds that a relation which improves for ever along a cycle has no answer. That goes by the plan: a subsumed relation whose recursion computes. To prove a cycle takes as many sweeps as there are groups, which a large query does not reach within its quota.

With a bound the answer is finite, and **that case is open.** Each improvement on the cycle follows from the row that it displaces, so a collection deletes them all, and nothing is collected once the groups fall back.
The jobs behind the cycle then hold a row for each time round. To collect only those, the pruner would have to know which displaced rows their successors rest on. Nothing was built.
Both tests are in `tests/system/language/test_recursion.py`.
