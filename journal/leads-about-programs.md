# Leads about programs that are no bugs

| lead | why it is none |
|---|---|
| A new epoch forgets gaps for all, and keeps those of tenants. | Cuts go on being numbered, so the gap still begins before the first, and a trial ends it. After a restore within a tenant's gap, another tenant was served, and the first returned once it was mended. To forget it would give a runaway a load without turns. |
| A revision that lowers `tenant_turn` timed out beside busy tenants. | Beside up to three tenants whose every write exceeded the new turn, with or without earlier gaps, it came into force in all eight runs, within 3 to 23 s. With ten writes of over a second each always queued, it timed out at 30 s, and named an evaluator. A staged program has turns only for tenants that have had gaps, and there [bug 321](bugs/bug-321-a-tenant-never-returns.md) could keep it waiting. |
| One rebuilding tenant held the floor for ten minutes, where `tenant_lag` is five. | By reading, those are two waits of five minutes: one for the tenant's cuts, and then one for an acknowledged answer that it owes, before that is postponed. The second keeps a cursor, and neither repeats. It was not run. |
| A diff of a single cut was marked as merged. | By reading: a watch that resumes from a saved answer gets one merged diff, up to the first cut of the history, which may be the very next. The mark says that the diff was made from two answers, and the interface allows it for any cursor beyond the retention or `history`. The run itself was not repeated. |
| The answers that [bug 393](bugs/bug-393-a-partial-cursors-gap-answers-were-dropped-early.md)'s fix keeps may crowd the logs' 4 GiB. | By reading. Gap answers have 4 GiB of their own, so they take nothing from acknowledged cursors. They fill it if the operator's answers, times the tenants' gaps in one retention, come to that much. The operator's later ones then wait for room. Another tenant's do not, as only its own earlier answers count as crowding. So its cursor may expire if its gap outlasts the retention, which is what the manual says of that limit. It was not run. |
| `the_join_from_one_row_is_shared_among_threads` failed once on a busy machine. | How that join is divided does not depend on the load. The test compared the CPU times of two runs, and the same run took from 222 to 357 ms. It now compares the calling thread with its process in one run, which gave 0.12 to 0.16 against a limit of 0.5. The old form did not fail again in 400 runs, so this cause is inferred. |
| `status` named cut 21 for a failure that a copy had logged at cut 11. | By reading: where the earlier cut may have been served, as while a copy is silent or under a [lowered `ulimit`](bugs/bug-80-restart-fails-a-healthy-program.md), the gap begins at a fence, which is the next new cut. `status` names the gap's first cut, and the earlier one if a replay later moves the gap back. The run was not repeated. |
| Copies of programs ended with `there is no such node` during revisions. | By reading: the supervisor shares a new catalog just before it kills the nodes that this removes. One that is still starting finds itself gone, and ends a moment early. It is not started again, and has served nothing. The run was not repeated. |
| An evaluator that was paused past the retention and across a revision, while its inputs were rebuilt, loads again and then exits. | It falls behind a second time within a second, which [ends the process on purpose](bugs/bug-333-readers-exit-when-a-stream-lacks-what-comes-next.md). The supervisor had it running again 17 ms later, and all answers were right. Why the first load was behind was not traced. |
| `apply` points a served view at an unchanged program that a tenant waits for, and that view stops for the tenant. | It does, and goes on with the right rows once the tenant is mended: `test_a_view_may_be_pointed_at_a_failed_program.py`. The operator has asked for that dependency, and promise 9 allows the wait. In bug 290, nothing was failing any more. A refusal was built, and taken out again. It broke two tests of the preview, which point a view at a failed program on purpose, and one tenant's bad row could have kept the revision out. |
