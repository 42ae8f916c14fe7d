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

**Still open.** If the gap answers do not fit `saved_answers`, a restart of both copies beyond the retention loses the cursor. Those of all the tenant's queries count, and those of
an earlier gap that has not been dropped. `without_room_for_gap_answers_a_cursor_outlasts_both_copies` is expected to fail.
