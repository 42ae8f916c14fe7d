# Bug 159: with workers, a program at 88% of its `memory` never recovered from a bad row

**Found by.** A tester of the fixes of queries and programs.

**How it showed.** The row was deleted, so the input was what had been served. Every trial failed for memory.

**The cause.** A load also counts all updates that wait for its end, before a distinct or a `range`. A step has only its own.

**The fix.** In a load those may take as much as `memory` again. What the load leaves is judged as before.

**The cost.** A worker may count twice its `memory` while it loads.

**The test.** `tests/bugs/159_trial_on_workers_never_fits.py`.
