# Bug 188: Counts of derivations wrap on workers

**How it showed.** With `workers`, a rule that follows 12 hops through a full mesh of 64 machines had an empty answer in place of 4,096 rows.
With 54 machines both copies panicked, again at each restart. In a recursion, eight atoms with a `_` and 256 rows each derived nothing.

**Found by.** A tester of the core.

**The cause.** The result of a join, and anything in a loop, stayed a bag when it lost columns. An index adds equal rows up, so the work stayed small
while the counts were multiplied from join to join. 64^11 is 0 in 64 bits, and other counts came out below zero.

**The fix.** Each side of a join is a set. A count is then at most the number of rows that some operator has made one by one, which cannot come near 2^63.
That bounds every later sum too: in a distinct, an index, a `range` and the dictionary. To allow even one product of bags would leave a bound of the square of the work, which can be reached.

The workers of a copy must have the same operators, and in a rolling upgrade some are of 0.4.0. So each adds the number of its latest `CircuitVersion` to its `Hello`,
where earlier releases ignore it, and a group uses the latest that all know. It forms again when its last worker is upgraded, so the fix needs neither format 9 nor a further load.
Until then that copy has the bug.

No sibling was found. Delta rules, which also run queries and explanations, count each derivation as they enumerate it, and multiply nothing. Sums are of 128 bits, over sets.
The count of a heap has 32 bits, as the number of a table's rows does. That of well-founded derivations wraps by design, which only causes a rederivation.

**The cost.** A distinct for each side that was a bag. On one worker and random rows, of 25 programs of the benchmarks and examples, 21 count as much memory as before. `cspa` counts 8% more, `sg` 28%,
`flows` 29% and `andersen` 41%. No load was measurably slower. Updates and the peaks of loads were not measured.

**The test.** `a_row_may_have_more_derivations_than_any_number_holds` has chains of 41 joins, in loops and outside, with negations, aggregates and ranges, over meshes that grow and shrink.
`tests/bugs/188_*.py` is the first case. `a_group_has_the_latest_circuit_that_all_its_workers_know` is for the agreement.
By hand, a copy whose workers were of 0.4.0 and of this build, in either order, served right answers under writes while the other copy was down.

**Still open** during an upgrade. A copy with one worker of 0.4.0 gave 0 rows for 4,096 in `tests/bugs/earlier/188_a_copy_with_a_worker_of_an_earlier_release.py`. That needs an earlier binary, and so is run by hand.

**Since format 10** no earlier build is talked to, so this has ended, and its code and tests are gone: see [one spoken format](../one-spoken-format.md).
