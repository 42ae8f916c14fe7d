# Time in rules

**The problem.** Rules had no time. With a clock that a user's program wrote as a fact, waivers lasted for ever when that program died, and each tick joined the one row with every waiver: 351 ms for a million.

## How the time reaches an evaluator

| | beside each cut, in every frame | as rows of the cut log's stream (**chosen**) |
|---|---|---|
| a program without `now()` | pays bytes at each cut | pays nothing |
| a sleeping program | must tell its relay its next deadline | is woken once a second, by two rows |
| replays, gaps, revisions, workers, previews | each needs code | work as for any input |

Only the second was built. To a query the clock is a public view that no listing shows. A tenants' evaluator follows it only from the first query whose text may read it, because that stream is read from the floor.
The first guess was to open it when such a query has been compiled, as the operator's evaluator does with its views. But tenants compile in any order, so a later registration could have opened it after an earlier one's cut.

## What the rows are

| | one row with the time | a new interval for each second | aligned intervals (**chosen**) |
|---|---|---|---|
| a second costs | every deadline, unless the engine subtracts two ranges | the deadlines in it | the same, and at a carry those of the merged interval again |
| a tenant is run | every second | by an index of intervals, which public views lack | only for a key that it has read |
| rows of the clock | 1 | grow for ever | at most 379 |

Intervals of 64 to a power make `until <= now()` an equality join under six keys, which the engine and the tenants' read sets already do well. The join is over the distinct deadlines, and not over the rows that have them.
Otherwise each carry, once in 4,096 seconds, would derive a whole hour's waivers again.

The list of deadlines has no tenant's column, so by the plain analysis every program with `now()` would combine tenants, and not divide. With that column it would be as large as the waivers.
But more deadlines in it change no output, so the analysis leaves its rule out, and each part keeps its own.

One more row has the time itself. The reference evaluator and `why` read only that, so the tests compare the intervals with the plain meaning.
The offset in `now() + 5 < 100` stays on the side of `now()` until the last step. Folding it into the 100 would have computed with the placeholder of a shared plan.

## Whose clock

A cut's time never goes back, so a leader that was a year ahead for a moment would have expired every waiver for good. Capping it by the latest of the other two clocks is not enough: a leader that is behind would stop the time, and waivers would not expire.
A cut therefore takes the second latest of the three. The readings ride on the gossip that the servers already send.
