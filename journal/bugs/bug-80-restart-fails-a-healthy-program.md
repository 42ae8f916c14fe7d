# Bug 80: a restart fails a program that reports 2% of its `memory`

**Found by.** The review of 0.2.0.

**How it showed.** A program grew by small writes. Once both copies had loaded again it failed, at a cut that had been served, and acknowledged cursors were lost.

**Cause.** An output that is not stored was charged only in the step that made its rows, and so in full only at a load.

**Fix.** The evaluator keeps the size of all rows of such an output, and a step fails if they and the tables are more than the memory together. That is a load's verdict.
The profile and `cutwater_program_memory_bytes` include it.

**Cost.** A program that could not have been loaded now fails at the write that makes it so.

**Test.** `an_output_that_is_not_stored_fails_as_it_grows_where_a_load_would`, in `engine/tests/delta/memory.rs`.

## At the very edge

**How it showed.** Both copies of a program near its `memory`, or its limit of work, started again, and failed at a cut that had been served.

**Cause.** No two evaluations count quite alike, and a copy that starts did not know which cuts had been served. Nobody does: a copy may finish a cut and die before its next report.
Workers also counted an output's rows only while they waited, which is all of them in a load, and blamed the first incomplete cut for the rows of later ones.

**Fix.** Only a cut that is later than a process's first notice is held to the limits (`program/src/limits.rs`). Earlier ones are replayed with a margin, and a load at a cut that is known
to have been finished has a wide one. The floor is such a cut unless it is the first of its epoch. To tell that, an epoch's second cut now begins a branch.

A gap needs either a failure of every copy, or one beyond the margin. So while a copy is silent, the leader has the other replay the cut at which it failed. That part needs format 8 in force.
A first notice waits until no gap is about to be logged, or a copy could get past a cut for which its earlier failure is still on its way into the log.

To record each finished cut in the log before it is served would be exact, and would add a commit to every hop.

**Cost.** A runaway that is replayed takes half as much memory again, and twice the work. A copy that is to replay a cut of which it has sent a part restarts: without that, seed 51 of `--failures` had wrong rows. While a copy is silent, a runaway is named after two evaluations, and a program that
stays within the margin is not named at all: it goes on, and loads again at each cut that is too much. With workers, outputs count for more. Reports have one more counter, and no format changes.

**What the margins do not cover.** A load at the end of a gap or at the start of an epoch has only the replay's. That could be too little for an aggregate on workers over very many more rows than
the program stores, or for a cut that took over 64 times the limit of work. And no margin helps a process whose `ulimit` has been lowered.

**Tests.** `a_gap_begins_at_no_cut_that_was_served_however_the_copies_count`, `what_has_passed_fails_neither_by_garbage_nor_by_a_rebuild` and `nor_does_it_with_workers` in `sim/src/edges.rs`, and `while_a_copy_is_silent_only_a_final_failure_shows_that_its_cut_was_not_served`.
The simulation no longer excuses a lost cursor where copies are short of memory. They are now short of it only for new cuts, as a copy that cannot replay what was served must lose it.

## A later attack on the fix

It looked for other ways to send a part of a cut twice, and found none. A worker's results are whole before any is written, and a copy that starts again from the floor begins a new stream.
The one way has a test of its own now, `a_cut_that_has_failed_half_sent_is_not_sent_again_by_its_replay`.

The margins do not bring bugs 44 and 94 back. A step is bounded by twice `memory`. The wide margin is only for a cut that some evaluation has finished within the replay's: the floor waits for a copy of each program, dead or not.

A load at the end of a gap or at the start of an epoch is a load in every copy, so a replay does there what the first evaluation did. The margin is too small only for work, after trials have grown beyond 64 times the limit. No test shows that.

## Fences

**How it showed.** While a copy was silent, a program that exceeded its `memory` by less than half was never named. And under a lowered `ulimit`, with both streams lost, a gap began among the served cuts.

**The cause.** A gap could begin only at the cut of the failure. A later one would not do, as a silent copy may pass it without hearing of the gap.

**The fix.** The leader logs a gap that begins at the very cut which records it, and begins a branch there whose id names the program. Every stream tells of a branch before its cuts, so the silent copy learns of this *fence* from its
own inputs, and stops before it until it has a notice. The failed copy replays the cuts up to the fence with its margin.

No fix can evaluate served cuts in too little memory, so a starved copy counts as one that is down: the program gets a fence, which names it, and the cuts before that wait. A runaway under a `ulimit` that was always low must not
wait, as only a gap gets past it. So it takes evidence (`log/src/cutter/ulimits.rs`): the report of a process that had more, or a failure at a floor that has risen. A revision that replaces the program ends the wait with a gap.

**The cost.** A starved program holds the floor until the operator acts, where it used to void cursors and go on. So does a runaway that meets a lowered `ulimit`, or whose copy with the higher limit is silent.
A fence stays in the lineage for its epoch, so a program gets 16 and then one a minute. It is a new entry of format 8, and reports have one more counter.

**The tests.** In `sim/src/edges.rs`: `a_program_just_beyond_its_memory_is_named_while_a_copy_is_silent`, `no_gap_begins_at_a_served_cut_under_a_lowered_ulimit`, `a_copy_that_is_cut_off_from_the_cut_log_serves_nothing_beyond_a_fence`,
`starved_copies_are_named_and_wait_for_more_memory` and `under_a_ulimit_that_has_not_changed_a_replay_fails_as_ever`.

## A later attack on the fences

**How it showed.** In three ways, all with the wait of a starved program.

1. Under a `ulimit` that had never changed, a program whose load takes more than its steps was taken for starved once its folders were lost. It waited for good, and held the floor.
2. So did a runaway, after the death of a host with a higher `ulimit`. Neither had happened before the wait.
3. With workers on hosts of different limits, a gap still began at a served cut, and an acknowledged cursor was lost.

**Found by.** A tester of the fixes of queries and programs.

**The cause.** The leader waited if a process with more memory *might* have served the cut: it was silent, it had ended after the cut was taken, or the cut was a risen floor. None of these shows that more memory would help.
And a worker reports a peer's failure with its own memory, of which the leader took the largest.

**The fix.** One rule replaces the three guesses: a program waits only if a copy with more memory has reported that it finished the cut. No runaway is ever finished, and under one limit no copy has more.
A copy's memory is that of its least worker, for its progress and for its failure. The hosts forget the reports as they restart to raise the limit, so a bit of the fence's id records that there was proof.

**The cost.** Served cuts that the leader has not heard of are no longer protected from a lower `ulimit`. As before the wait existed, a gap begins there and their cursors are refused. No answer is wrong.
The fence does not record which cut was finished. So until the limit is raised, a program that has been found starved waits at any cut before its fence.

**The test.** In `sim/src/edges.rs`: `a_load_that_fails_at_the_floor_waits_for_no_memory_that_nobody_is_known_to_have_had`, `a_dead_copy_with_a_higher_ulimit_holds_back_no_gap_at_a_later_cut` and `one_starved_worker_starves_its_copy`.
The older tests of the wait now give the copies time to report, and that of the fence makes its first copy short of memory for new cuts alone.

## Cuts of which the leader had not heard

**How it showed.** A gap still began at a served cut if the copies ended within a second of serving it, if the roomier one served it while cut off from the cut log, or if all logs restarted before the program was named.

**Found by.** The stories that the last fix left as expected to fail.

**The cause.** The only proof was a copy's own report, and that was kept in memory.

**The fix.** A reader's report will do: if a program that reads it, or an evaluator of a view of it, has come to the cut, then some copy has finished that. It counts only if a copy with more memory has reported a cut above the floor,
and none with as little has reported this one. So the leader then gives the readers 2 s. A copy reports at once when it has loaded. And each replica of the cut log keeps what was reported in the file `cuts-finished`, a cache that needs no format.

The last showed another fault. A copy that had failed left its stream at the last cut that it had written, which may be below the floor. An evaluator that started during the wait began with that stream,
found that the other copy's began later, and ended, again and again. A copy that fails now first takes its stream through the cuts in between, which changed nothing.

**The cost.** Where copies have had different limits, a runaway is named 2 s later. Each replica of the cut log writes a small file twice a second, without a sync. After a restart of the whole cluster with a lower `ulimit`
a program may now wait, where it used to void cursors. An evaluator that starts meanwhile may wait too, as it would if both copies were down.

**The test.** In `sim/src/edges.rs`, the eight stories that were expected to fail, and `nor_if_the_whole_cluster_restarts`. `a_load_that_fails_at_the_floor_waits_for_no_memory_that_nobody_is_known_to_have_had` now removes the file,
as a restart no longer makes the logs forget.

A tester of this fix found a runaway that was taken for starved, and waited for good: only an operator's view read it, which the evaluators pass without opening. Such a view is now no reader.
The test is `tests/bugs/080_an_operators_view_starves_no_runaway.py`.

**Given up.** If the copies and all their readers end within a second of serving a cut, and the streams are lost, no node knows of it. `known_issue_nor_if_it_does_so_just_after_serving_the_cut` is expected to fail.
The same goes for a power cut that takes the file of the next leader, and for a reader that gets the cut only after the leader has given up on it. To wait whenever a roomier copy *may* have finished the cut was built, as one of the three guesses,
and stopped runaways for good. The leader has the same reports and the same disks in both cases, so only a commit before each hop serves a cut could tell them apart, at the price of that commit in every diff's latency.

[Permits](../permits.md) are such a commit for heavy cuts alone, and do not close this. A cut is heavy by the memory of the copy that serves it, and a later `ulimit` may be any amount lower. A permit whenever a program has grown by some share
would put a commit into each hop of every small program that grows, and still miss a limit that lies within that share. It was not built.

**The simulation's excuse.** Runs with starved copies check no cursor of a query that reads a program. Without that excuse, 119 of the first 120 seeds of `--starved` pass. In seed 85 the logs and a copy restart, the copy with less memory, and a gap begins 47 cuts before an acknowledged cursor. So the excuse stays while the bug does.

**To try.** A permit at each doubling of a program's size, which records that size. A copy would count as starved if a roomier one has had a permit for over a quarter of its memory. That needs no report, and a runaway would wait only under a limit that was lowered to near the program's size.
It takes a new entry of the cut log, and one for shrinking. A copy that is cut off from the cut log could then no longer grow, which several stories rely on. It has not been built.
