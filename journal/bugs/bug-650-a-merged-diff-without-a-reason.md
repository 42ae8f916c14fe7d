# Bug 650: one tenant's runaway was charged to nobody

**How it showed.** At 6dae7d7c, with the feature `cramped`, seed 38 of `seeds_with_tenants_that_run_away_keep_every_promise` failed: a tenant that had no gap by the oracle got a merged diff.

**A wrong guess.** The pins had just changed when the answers at a wait are saved, so they were the suspect, and the code was put back to 90ba3047 for a while. They had no part in it.
The trace showed a real gap, of the whole program: both copies reported "takes too much work", and named no tenant. The merged diff was right. What broke was the promise that only the tenant at fault waits.

**The cause.** The engine samples whose work a step is doing, before a join's next operation. A large output is made in pieces, each with a meter of its own, and a new meter kept only the phase of the samples.
So a sample that came due in a piece's last operation was dropped. That operation encodes the rows, which for long texts is nearly all the work. In the test, 16,396 units of 776,076 were charged.
With no sample at all, the failure was for all tenants. With few, a tenant's turn lasted longer than it should, and a bystander with one sample could have been named.

**The fix.** The work since the last sample is carried from one meter to the next. `a_runaway_that_is_sent_in_pieces_is_charged_to_its_tenant` failed before it. Neither the seed nor the checker was changed.
