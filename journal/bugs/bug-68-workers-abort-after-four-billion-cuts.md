# Bug 68: workers abort 2^32 cuts after they have loaded

**Found by.** The review of 0.2.0.

**How it showed.** In a test only: it takes 904 days at 55 cuts a second.

**Cause.** A dataflow's time is 32 bits, counted from the cut of the load, and a later cut was a panic.

**Fix.** No cut is fed beyond the last time. Once the earlier ones are complete the group starts again from its streams, as after the loss of a worker. A wider time would
have changed the workers' messages, and made every update larger.

**Cost.** One load in 2^32 cuts.

**Test.** `a_worker_outlives_four_billion_cuts`, in `program/src/worker.rs`.
