# Bug 69: a short query took an evaluator to gigabytes

**Found by.** The review of 0.2.0.

**How it showed.** A query of 1.5 KB, whose rows repeat a symbol of 1 MiB, took an evaluator to 1.4 GiB under a quota of 16 MiB.

**The cause.** Sixteen partitions each encoded a row before any was charged. The same shape was in three more places. A parallel join buffered 160 MB of
derivations whatever the quota. Those were counted into their table in one go, which hundreds of indexes made gigabytes. And so were the chosen rows of a pruned relation.

**The fix.** The texts that an answer gains are measured before they are encoded. A tenant's morsels shrink with its quota `memory`, so that their results are a
sixth of it at most. Derivations that might not fit are counted 64 at a time, and so are chosen rows. A task builds answers for reads only up to the quota, and a query's text counts with its plan.

**The cost.** A tenant with less than 64 MiB runs each large step on one thread. One near its quota counts on one thread. Nothing changes with the default quota.

**The test.** `crates/engine/tests/peaks.rs`, whose three queries take 0.4 to 1 GiB or more without the fix.
