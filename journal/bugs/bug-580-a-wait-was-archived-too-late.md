# Bug 580: a wait was archived too late

**How it showed.** A program fails, and a watch waits at the last cut before the gap, with a cursor that it has not acknowledged. Both evaluators then lose their disks. They start at the floor,
and the tenant takes over `tenant_lag` to rebuild. So the floor passes the wait, the tenant skips it, and the cursor gets `410`. 0.7.0 kept that cursor.

**Found by** reading, when [the pins](../pins.md) were built. The simulation now shows it.

**The cause.** A wait was archived only when the seal passed it, a retention after the failure. An ack can afford that, as the registry tells any evaluator of it. Of a wait only a tenant knows that has come to it.

**The options.**

1. Learn of waits from the views' gaps, stop a slow tenant's skip there, and archive below the floor. A second restart within the rebuild loses the cursor all the same, unless the tenant's rows are kept too, as for
   [bug 132](bug-132-a-slow-tenant-loses-its-cursor.md). The operator's note also needs the positions of a cut that the cut log has dropped by then. Not built.
2. Archive every wait at once, and keep it until the floor has passed. A program that fails again and again would fill `log_saved_answers`, in the log servers' memory, for a retention. Not built.
3. **Archive a wait while its gap is open, and drop it once that has been over for `tenant_lag`.** The seal has it archived again, as before. **Taken.**

The two conditions do not meet, so two copies undo each other's work only if one is `tenant_lag` behind, or has other gaps. Neither holds the floor, as the upper never exceeds the seal ([bug 244](bug-244-evaluators-drop-each-others-gap-answers.md)).
A drop may reach the registry after a seal, and an evaluator may have let the floor pass on seeing the answer. So the registry refuses such a drop below its seal.

**The cost.** That of 0.7.0: a failure that lasts over a second has the answers of its tenants written to the registry. If it ends before the seal, they are written a second time then.

**What is left** is the limit `tenant_lag` itself. If both copies are lost before they have saved the answers, or long after the gap, the cursor is one like any other that is not acknowledged, of a tenant that is too far behind.

**The tests.** `a_cursor_that_waits_outlasts_both_disks_though_the_floor_passes_it_during_the_rebuild` in `crates/sim/src/waiting.rs`, whose second case needs the drop, and
`the_answers_of_a_wait_are_dropped_ahead_of_the_floor_only_until_the_seal_comes`. Each has a planted bug.

The simulation had been replacing a story's limits by its own, so two earlier stories of waits ran with a `log_saved_answers` of 4 GiB in place of some bytes. They now get theirs, and pass.
