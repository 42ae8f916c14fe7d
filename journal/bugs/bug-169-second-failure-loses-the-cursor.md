# Bug 169: a second failure lost the cursors of those that waited

**How it showed.** An answer had 20 kB, and `saved_answers` was 30 kB. Its program failed, was mended, and failed again for longer than the retention. After a restart the last cursor before the second failure answered `410`.

**Found by.** A tester of the core.

**The cause.** The first gap's answers still counted against the quota, so the second's were refused, and a refusal was final. Besides, a gap was over only once all of the tenant's were. While one program stayed failed,
each failure of another left a copy of the tenant's answers, until the quota was full.

**The fix.** A refusal is not final while the registry has answers of a gap that ended before. The evaluator holds the floor at the cut before the new gap. The older answers are dropped when the floor gets there, as
they would have been, and the new ones are then saved. So no subscriber of the first gap loses anything, as it would if its answers were displaced. And whether the wait at a cut is over is judged by the gaps of
those queries that have an answer there.

**The cost.** The floor stands at that cut for a few seconds. Until then the quota `history` may trim the diffs from which the answers of the queries that go on would be worked out.

**The test.** `the_gap_answers_of_a_failure_that_is_over_take_no_room_from_those_of_the_next` and `gap_answers_are_dropped_while_an_earlier_gap_stays_open`, in `crates/sim/src/waiting.rs`.

**Two later attacks**, by a tester of the fixes of evaluators, lost such a cursor again. The wait for room lasted a retention and not a few seconds, and meanwhile `history` trimmed the diffs of a busy query
whose answer was yet to be saved. And when two failures overlapped there was no wait at all, as the first gap had not ended before the second.

**The second fix.** Both came from gaps sharing one quota, where the promise is that the answers before *a* failure fit it. The registry now counts `saved_answers` for each gap's cut, so nothing waits, and a refusal for the quota is final.
To displace the earlier answers would have cost their subscribers' cursors, and to keep the diffs would have let a tenant exceed `history` for a retention. The wait remains for when the logs have no room, which the contract excepts.

**Its cost.** The registry may hold `saved_answers` for a tenant once for each gap whose answers are still kept. `log_saved_answers` bounds the sum as before, but repeated failures reach it sooner. The registry's snapshot changes within format 8.

**Its tests.** `tests/bugs/169_history_is_trimmed_while_gap_answers_await_room.py` and `169_overlapping_failures_lose_a_cursor.py`. Two tests of the first fix now also run with `log_saved_answers` as the limit.
