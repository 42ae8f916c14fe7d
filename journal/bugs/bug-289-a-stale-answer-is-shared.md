# Bug 289: an answer from before a burst of diffs was shared as the present one

**How it showed.** A change of timing made seed 8 of the cramped simulation's subscriptions send a merged diff that deleted rows which its reader never had. The first guess was that change, which dropped history
over several polls. A trace showed that nothing needed had been dropped. The rows were those of an answer from which a later diff had been undone, though it had never been in it.

**The cause.** A task serves reads before it applies cuts. The answers that it has built are cached for as long as a watch holds them, and recording a diff empties its query's cache.
But a task with many diffs has them recorded ahead, in slices, and the answers were cached only at its end. That takes more than 8,192 diffs in one task, or as few as 257 while many tasks finish together.
A snapshot, a merged diff or a saved answer was then wrong, if it was read while a slow watch still held the old answer.

**The fix.** The answers are cached before the first diff is recorded. `an_answer_from_before_a_diff_is_not_shared…` fails without that, and the seed passes with it. It was not reproduced on real processes.
