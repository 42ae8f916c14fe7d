# Bug 85: a watch that waited for a failed program lost its cursor at a restart

**How it showed.** Once the floor had passed the start of a gap, a restart of one evaluator ended the watch, and its cursor answered `410`. An answer with `stale=ok` waited 30 s for a `503`.

**The cause.** The answers before the gap were only in the evaluators' memory, and the gateway took one copy's refusal for final.

**The fix.** An evaluator saves *gap answers* in the registry: those of all the tenant's queries at the last cut before a gap, since a watch may have any of them. It holds
the floor there until they are saved or refused, and has them dropped when the gap is long over. A watch resumes from them as from an acknowledged answer. The gateway
asks the other copy before it refuses a cursor. A stale answer that would have to wait for the gap's end is refused at once.

Found by reading: at a gap's end each waiting watch listed the blocks of history to be merged, all at once and charged to nobody. The list is now made when a task takes the read, within its budget.

**The cost.** Format 8. The registry may hold twice `saved_answers` for a tenant, and twice `log_saved_answers` in all. Each gap writes its readers' answers to it, and delays the floor by that time.
A cursor that is gone is refused after a second round of requests.

**The test.** `crates/sim/src/waiting.rs`. The simulation's `cursors_last` no longer excuses such a loss, and half its runs have faults during their long failure.

**Beyond the quota.** If a watch's gap answers do not fit `saved_answers`, a restart of both copies beyond the retention loses its cursor. That is the contract: even an acknowledged cursor outlasts the retention only
"as long as the answers at such cursors fit the tenant's `saved_answers` and the logs have room; else the cursor expires, and the query lives on". To keep it would take room beyond the quota, or a floor that stands for as long as the failure lasts.
`beyond_the_quota_of_saved_answers_a_cursor_that_waits_expires_and_its_queries_live_on` checks what is promised.

But the answers were saved in the order of their queries' ages, so those that do not read the program could take the room of one that waits. Those of the suspended queries now go first, which delays the floor
by one more second. The test is `queries_that_go_on_take_no_room_from_the_gap_answer_of_one_that_waits`. The answers of an earlier gap count until they are dropped, as subscribers may still resume from them.

**A later attack**, by a tester of the fixes of evaluators, let two failures overlap. The answer of a query that went on was saved at the first gap, and left no room for its own at the second. The suspended
queries went first only within one cut. Each gap now has the quota to itself, so the registry may hold more than twice `saved_answers` for a tenant: see [bug 169](bug-169-second-failure-loses-the-cursor.md). The tests are
`the_gap_answers_of_overlapping_failures_take_no_room_from_each_other` and `tests/bugs/169_overlapping_failures_lose_a_cursor.py`.
