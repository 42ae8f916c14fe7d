# Bug 161: one restore of some logs began two epochs

**How it showed.** The cut log was put back from a copy, and the sources were not. An epoch began, a subscriber took a snapshot, and 0.6 s later its new cursor answered `410`.

**Found by.** The simulation, in one seed of 4,500. A count then showed a second epoch in 17 of 750 seeds.

**The cause.** Each source noticed the restore and held an election. When the first had a leader, the others' former leaders had confirmed their heads within the last second, so the epoch began without their new generations.

**The fix.** Once a log shows a new generation, earlier confirmations count no more. None of those 750 seeds has a second epoch now.

**The cost.** An epoch begins about a tenth of a second later, or when the last of those elections is over. A log that notices the restore only after another has finished its election would still begin an epoch of its own.

**The test.** `every_log_confirms_its_head_anew_once_one_has_a_new_generation` in `crates/log/src/cutter/mod.rs`.
