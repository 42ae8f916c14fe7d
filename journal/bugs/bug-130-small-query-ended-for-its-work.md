# Bug 130: the simulation ended a small query for its work

**Found by.** The simulation.

**How it showed.** In two seeds a new query over a few dozen rows exceeded the simulation's `work` of 20,000, at its first run.

**Cause.** The simulation was wrong. In one run of ten a symbol has 9 KiB, as in both seeds. Text costs a unit for 32 bytes each time that it is searched for or sent, and since
[bug 72](bug-72-unmetered-work-on-the-shared-thread.md) when it is fetched. So a row cost up to 600 units at each of those, and 20,000 was no longer more than an honest query needs.

**Fix.** In the runs with a long symbol the quota is 200,000. So that it is still near, one query in eight there has a rule that takes 140,000. The page on limits now says that text counts.

**Cost.** None, but that the runaways of those runs take ten times as long. At first all runs had the higher quota, which [a review](../changed-tests.md#the-verdict-on-queries-1892640) undid.

**Test.** `the_work_of_a_small_query_is_that_of_its_texts` in `engine/tests/delta/costs.rs` takes the place of the seed.
