# A program that cannot finish a cut

**The problem.** `hops(b, n + 1) :- hops(a, n), edge(a, b)` has no value at a cut in which `edge` has a cycle. Every cut had to be evaluated, so
the program grew until the kernel ended it, started again, and met the same cut. Deleting the row did not help. `repro_operator.sh runaway` in the hunt showed it.

## What a stream has within a gap

| | a gap is | the floor | a copy rebuilt within it | changes to followers and the multiplexer |
|---|---|---|---|---|
| the plan on paper | silence, then one delta across it | must pass a stream that stands still, and all downstream of it | has no snapshot to offer, which every query evaluator needs to start | fold the other inputs across the gap, at every fan-in |
| frozen rows | the last rows and a mark, cut after cut | rises as ever | cannot know the rows, so copies differ | none |
| **no rows (chosen)** | no rows and a mark, cut after cut | rises as ever | has the same as any other | none |

The idea is Materialize's: an error is a row in a second collection. None of the three was built but the last. Its price is a deletion of every
output where the gap begins, and an insertion where it ends, at each program downstream.

Materialize goes on evaluating downstream, beside the error. That would be less code here too, and was dropped for two reasons. A negation over a
suddenly empty input can make a healthy program run away, or a query exceed its quota and fail for good. And the rows within a gap would depend on
*which* inputs have failed, so one bit would no longer tell whether two copies agree at a cut. A reader checks that bit when it changes copy,
and that check is all that promise 2 rests on.

A tenant advances as a whole, so the plain way would have had a failure stop all its queries. Only those that read the view leave the engine instead.
The price is that every query keeps its text.

## Who decides

The plan had both ends in the registry, logged by the first copy to fail. But one copy may finish a cut at which the other fails, and its readers may have
served that cut. So the decision needs every copy's report, and the reports go to the cut log. Its entries carry the ends, at no cost while nothing fails.

Programs follow neither log, and 800 more readers of every cut were out of the question. The leader answers on the link of the reports instead: once
at a start, and at each cut while the program has gaps.

A gap that needs no agreement was considered, with a count of rows from scratch as the limit. It would have to be evaluated at every cut of the gap.

The simplest end of a gap is a timer: reload, and fail again if need be. That would stall the stream, and so the readers' other queries, for each
attempt. A trial runs beside the stream instead, and recovery evaluates from scratch twice.

## Memory is counted

The meter of the tenants' budgets was already there, and a program passed it an unlimited one. The allocator's own figure would be nearer the truth,
but costs an atomic addition at each allocation, and cannot be simulated. The rows that a step inserts in an output that is not stored count too, as a start would
hold them all.

One run each, on a release build, with the rule above, which derives one row in each round:

| `memory` | peak resident | from the write until `status` names it | resident afterwards | from the deletion to the answer |
|---|---|---|---|---|
| 256 MiB | 322 MiB | 2.5 s | 11 MiB | 21 ms |
| 4 GiB | 4,162 MiB | 50 s | 11 MiB | 23 ms |

## What the simulation found

Of the first 300 seeds with failing programs, five failed, for two reasons.

- A gap across which an answer did not change left no diff. Once the floor had passed it, an old cursor went on as if there had been no gap, where an
  unbroken stream had an empty merged diff. The end of a gap now counts as a diff.
- An evaluator that was replaying refused a cursor as "within a gap" that it had merely not seen the end of.

A later step of each run keeps one watch open through a failure that is longer than the retention. It found a third. Two programs failed, and one recovered
at once. The floor passed the end of that short gap, which counts as a diff, and the watch lost its cursor while it still waited for the other. A tenant now forgets
no gap until the floor has passed all that overlap it.

One seed in 5,000 then never recovered. After `trust-disk`, a trial had read a replica that was still in the earlier epoch, and succeeded at that epoch's cut 0. The cut
log rightly ignored this, and the copy made no further trial. A trial whose snapshot is of another epoch is now made again. No test of the suite meets that case.

A trace also showed the wrong relation's size: a recursion on `cat` fills the table of symbols, and not its own. Symbols are now added to the relations that hold them.

## Left as it is

- The cut log forgets a gap below the floor. A copy with an empty disk may replay from further back, fail at that old cut once more, and then start from the floor.
- A subsumed recursion that improves for ever, or a join that derives nothing, uses time and no memory. Nothing ends those.

## The warning

`check` tests for weak acyclicity, with exceptions for bounds. Its tests have 10 shapes that must be warned of, and 24 that must not.
