# Bug 10: a replaced host that returned split the log

**Found by.** The review of 0.2.0.

**How it showed.** A host was cut off, and replaced under its name. The old machine came back, and in a partition both halves acknowledged a write at one position.

**The cause.** A replacement keeps the incarnation, so a server took whichever machine had said hello last.

**The fix.** To fence by the folder's id would not do: the new machine may have a copy of the folder, and an old folder that is put back must still catch up. So every *process* takes a tenure, above all that its two mates
know of (`consensus/tenure.rs`). Mates keep tenures on disk and pass them on, use only the link of the latest, and forget what an earlier one has answered. That needs no registry. A process takes no tenure while a mate still hears another in its seat.
After ten seconds of that, a folder with entries is marked as replaced, and an empty one goes on waiting.

Tenures also do what two rules of [the fence](../fencing-a-moved-replica.md) did, so those now matter only beside a build before format 7. Their two planted bugs were no longer caught, and gave way to those of tenures. `fence_model.rs` still needs each rule.

**The cost.** A restart takes one or two more round trips, and two fsyncs on the loop of each mate. After a loss of power a server waits until its predecessor has been silent for two seconds. A server that starts must reach both mates at one time. Machines are fenced only once both mates run this version.

**The tests.** `log/tests/logs/identity.rs`, and the fault `ReplacedHost` of the simulation. `the_write_outlives_a_leader_that_dies_at_any_step_of_a_recovery` now comes to the guards of recovery, which the story of the old disk no longer does.
