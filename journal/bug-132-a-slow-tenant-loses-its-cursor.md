# Bug 132: a tenant that was slow to reach an acknowledged cut lost the cursor

**How it showed.** It was left of [bug 78](bug-78-runaways-expire-a-cursor.md): after five minutes, as in a long rebuild, the cursor was expired so that the floor could go on.

**The cause.** The floor could pass an unsaved answer only by expiring it.

**The fix.** The answer is *postponed* instead. The floor goes on, and the evaluator keeps that tenant's backlog, as it does for any slow tenant. The tenant skips no further than
the acknowledged cut, and saves the answer there. Answers that wait for their tenant no longer take up the slots of those that can be saved.

**The cost.** Format 8. Until it is saved, the answer can be worked out only by a copy that started below its cut. If both restart in that time, the cursor answers `410`.
That cannot be helped while the floor is to pass: the rows of that cut are then gone from every log.

**The test.** `an_answer_that_its_tenant_comes_to_late_is_saved_after_the_floor_has_passed_it` in `crates/compute/tests/query/registry.rs`.
`a_postponed_answer_is_saved_although_both_copies_restart`, beside it, shows what is still open, and is expected to fail.
