# Bug 132: a tenant that was slow to reach an acknowledged cut lost the cursor

**How it showed.** It was left of [bug 78](bug-78-runaways-expire-a-cursor.md): after five minutes, as in a long rebuild, the cursor was expired so that the floor could go on.

**The cause.** The floor could pass an unsaved answer only by expiring it.

**The fix.** The answer is *postponed* instead. The floor goes on, and the evaluator keeps that tenant's backlog, as it does for any slow tenant. The tenant skips no further than
the acknowledged cut, and saves the answer there. Answers that wait for their tenant no longer take up the slots of those that can be saved.

**The cost.** Format 8. Until it is saved, a postponed answer can be worked out only by a copy that started below its cut. If both restart in that time, the cursor answers `410`.
That cannot be helped while the floor is to pass: the rows of that cut are then gone from every log.

**The test.** `an_answer_that_its_tenant_comes_to_late_is_saved_after_the_floor_has_passed_it` in `crates/compute/tests/query/registry.rs`.

**The second fix.** The floor need not pass. The contract keeps an acknowledged cursor "as long as the answers at such cursors fit the tenant's `saved_answers` and the logs have room", and says of the floor only that
no tenant holds it back "for good". So the registry's leader refuses to postpone an answer while the logs have room for the largest write (`log/src/admission/`). That ends the wait before other tenants' writes are refused.

A tenant that is always too slow would then make each step of the floor longer than the last, as it worked through every cut up to the acknowledged one. So one that is more than `tenant_lag` behind now skips
as soon as a cut is sealed, and not only once the floor is there. The wait is its present task, and one commit for each acknowledged cut.

**Its cost.** A tenant with thousands of heavy queries and an acknowledged cursor can hold the floor for hours, where it was ten minutes. History grows meanwhile, and a restart replays all of it. Only the log servers' disks end that wait early, and not those of programs or evaluators.

**Its tests.** `a_late_answer_is_saved_although_both_copies_restart`, and `a_tenant_that_keeps_falling_behind_skips_to_an_acknowledged_cut_once_that_is_sealed` in `isolation.rs`. The two tests that expect the floor to pass
an unsaved answer now leave the logs 512 MiB first.
