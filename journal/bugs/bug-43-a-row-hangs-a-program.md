# Bug 43: one row hangs a program for good

**Found by.** The review of 0.2.0.

**How it showed.** A huge `range`, a cycle under a non-linear rule, or a negative cycle on workers took time and hardly any memory. No delete, `apply` or
restart helped, and the floor stood still. Four previews of such a rule blocked the examiner for good.

**Cause.** Only a program's memory was limited. A revision waits for the version that it replaces, or for its gap. And the examiner could not stop a job.

**Fix.** A cut's work has [a limit](../../docs/limits.md#a-programs-work), which ends in the same gap as memory does. No limit tells a long cut from an endless one, and a
load may need the work of all the cuts before it. So the limit is never final:

- A load gets 64 times the limit, and 4,096 times at a cut that the copy's stream has already.
- Within the gap, a trial that runs out of work is followed by one with a quarter more, even if nothing has changed. Whatever has an end gets there.
  A trial of unchanged inputs is dropped at the next change.
- The multiple is a number that threads share, `Patience`. Loads run off the node's own thread, so it can be lowered meanwhile: to 1 when a revision is staged that replaces the
  version, and to 0 when nobody wants the result. The examiner does that when its asker hangs up.
- Workers count work by cut. Once one is over its limit they drop its work, finish the cuts before it, and only then fail. The simulation found that to fail at once
  puts the gap at an earlier cut, which in a replay has been served.

**The margin.** The largest program of each workload at scale 1, evaluated with delta rules over the workload's load and then its storm. The limit with the default `memory` is
4,295 million for a cut, before what the program holds is added, and 537 million with the smallest.

| workload | program | load | share of a load's limit | storm, either way | share of a cut's limit |
|---|---|---|---|---|---|
| `tessellate` | `lateral_c0_r00` | 46.2 million | 1/5,900 | 56.3 million | 1/76 |
| `ledger` | `book_m0_h4`; `crosscheck_m0` in the storm | 0.63 million | 1/430,000 | 1.03 million | 1/4,100 |

**Cost.** A cut that is finite and beyond the limit now has a gap, and its trials take about ten times as long as it did. A program that is out of work keeps making
trials, for half of the time at most. Under steady writes, one that has been failing for long is slower to notice its mending. No format changes: a failure for work has the
greatest number as its `bytes`, which an earlier build shows as a failure for memory.

**Tests.** In `crates/sim/src/stalls.rs`: `a_loop_that_takes_no_memory_is_named_and_ends_with_its_row_or_its_rule`, `a_program_that_grew_within_its_limit_of_work_is_rebuilt_without_a_gap`
and `a_cut_that_is_only_long_is_evaluated_in_the_end_without_another_write`. In the engine: `a_step_that_takes_time_and_no_memory_is_ended` and `work_that_takes_little_memory_is_ended`.
For the examiner: `tests/bugs/043_preview_that_never_ends_blocks_the_examiner.py`. Half of the simulation's runaways are now loops that take no memory.

**A later attack on the fix** found work that workers did not count. With 512 MiB, an endless `range` has its gap within seconds. But a `match` in it, a `cat` within
another expression, or a loop that counts up by one had none in 45 s; by its rate, that loop needed 40 minutes, and five hours with the default memory.
Both evaluators now count patterns and texts by one rule (`engine/src/cost.rs`). A turn in a loop counts for the wait of its round, and a map yields within a costly input.
The cost: with workers, a cut of some hundred thousand rounds may now meet the limit. The tests are `patterns_and_texts_within_an_expression_are_work`,
`the_rounds_of_a_long_loop_are_work` and `a_map_yields_within_a_large_input_that_is_costly`.
