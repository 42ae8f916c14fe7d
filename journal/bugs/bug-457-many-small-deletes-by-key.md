# Bug 457: many small deletes by key were all in memory

**Found by** [a search of the thresholds of storage](../thresholds-of-storage.md). No real server was driven out of memory.

**The cause.** A task takes 1 MiB of entries, however large their effects. Thousands of writes that each delete a long row by its key fit in that. A replay kept a range's effects too, though nobody reads them.

**The fix.** A task ends once it has added 16 MiB of effects, and publishes only the cuts that it has reached. A replay drops each entry's effects.

**The cost.** Such writes take more tasks.

**The test.** `a_task_applies_only_some_of_many_small_writes_that_delete_long_rows_by_their_keys` in `crates/log/src/replica/applier.rs`.
