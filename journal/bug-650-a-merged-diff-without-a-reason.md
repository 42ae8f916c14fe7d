# Bug 650: a merged diff without a reason

At 6dae7d7c, with the feature `cramped`, seed 38 of `seeds_with_tenants_that_run_away_keep_every_promise` fails: "promise 3: merged or refused wrongly". A cursor at cut 131 that was not acknowledged got a merged diff,
though none of its queries crossed a gap. The cause has not been looked for. The pins are the first suspect, since they changed when the answers at a wait are saved.

The same test passes at 90ba3047, which has the pins. So the later commits may only have shifted the schedule, and the bug may well be there too.

The code was put back to 90ba3047, the last on which all simulations had passed. That took out the fixes of 552, 308, 556 to 565, 640 and 641, the ids of progress that name their last event, and the crate `plan`.
Some entries of this journal speak of those. Revert that commit to have them again, and begin with this seed.
