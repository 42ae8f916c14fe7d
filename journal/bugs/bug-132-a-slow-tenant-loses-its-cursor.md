# Bug 132: a tenant that was slow to reach an acknowledged cut lost the cursor

**Found by.** The developer who mended bug 78.

**How it showed.** It was left of [bug 78](bug-78-runaways-expire-a-cursor.md): after five minutes, as in a long rebuild, the cursor was expired so that the floor could go on.

**The cause.** The floor could pass an unsaved answer only by expiring it.

**The fix.** The answer is *postponed* instead. The floor goes on, and the evaluator keeps that tenant's backlog, as it does for any slow tenant. The tenant skips no further than
the acknowledged cut, and saves the answer there. Answers that wait for their tenant no longer take up the slots of those that can be saved.

**The cost.** Format 8. Until it is saved, a postponed answer can be worked out only by a copy that started below its cut. If both restart in that time, the cursor answers `410`.
That cannot be helped while the floor is to pass: the rows of that cut are then gone from every log.

**The test.** `an_answer_that_its_tenant_comes_to_late_is_saved_after_the_floor_has_passed_it` in `crates/query/tests/query/registry.rs`.

**A second fix, which was undone.** 2893613 had the floor wait for such an answer for as long as the logs had room, so that no restart lost the cursor. That worked. But one tenant with thousands of heavy
queries could then hold the whole cluster's floor for hours, and fill the disks of programs and evaluators, which stops every tenant. Two fault tests had to be weakened for it. That is worse than one slow tenant's
`410` after two restarts, so the rule is gone and the tests are as they were. What stays of it: a tenant that is more than `tenant_lag` behind skips as soon as a cut is sealed.

**The last fix.** We had given up: "either the floor waits without a bound, or the rows of that cut go". That was wrong, as only *one tenant's* rows of that cut are needed, and they need not stay in the logs.
While the floor still waits, every stream has the cut. So the evaluator reads that tenant's rows of the views there, syncs them to its own disk, and only then asks to postpone (`query/src/recompute`).
A process that finds such a file evaluates the queries over it, and saves their answers. It is the mechanism that ends [bug 175](bug-175-history-expires-cursors-within-the-retention.md).

Copying the rows out of the tenant's engine was no option: the engine is in the very task that does not end. The cursor is now lost only if both copies lose their disks, or have no room, in that time.
`a_postponed_answer_is_saved_although_both_copies_restart` failed before, and now cuts the power of both.

**The loss of both disks.** The rows were kept, but nothing was made of them until a restart. The evaluator now keeps them after half of `tenant_lag`, and at once evaluates the acknowledged queries over them,
in an engine of their own. So their answers are in the registry before the floor passes, whatever else the tenant is stuck in. Each query has an equal share of about a minute's work,
and those that are left share the next. The floor waits no longer than before. It costs a thread for that time, and a second copy of the tenant's rows.
`tests/system/cursors/test_tenant_far_behind.py` failed before; `the_answer_of_a_tenant_that_is_far_behind_outlasts_the_disks_of_both_copies` is its quick form.

**A query that needs more work than that** still depended on the two disks, and no share of work could cover it. So the kept rows now also go to the registry (`registry/src/kept_rows.rs`), until no answer at their cut is owed.
An evaluator that finds a postponed answer and no file fetches them, and goes on as if it had kept them.

The registry holds all in memory, so the rows get the quota `saved_answers` once more, and all tenants' a quarter of `log_saved_answers`. Rows that do not fit stay on the two disks alone, and the evaluator logs that.
The tests are `test_the_cursor_of_the_query_that_is_slow_to_rebuild_outlasts_the_disks_too`, which was expected to fail, and its quick form `a_postponed_answer_is_saved_although_both_copies_lose_their_disks`, which fails if the rows are not sent.

**Narrowed again.** Nothing is postponed in the registry any more: the evaluator just [reports its upper](../pins.md) beyond that pin. The rows are there only for a while, so they may now take an eighth of `log_saved_answers`,
whatever the tenant's quota. That is twice the default. What is left needs rows of over 512 MiB, or other slow tenants that have taken the room.
