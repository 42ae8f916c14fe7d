# Bug 172: a version that was staged at a runaway cut held the floor, and `status` named nobody

**How it showed.** `tests/hunt/record.py BINARY 21000 92023 48 --spares 2 --move-after 2 --spin --workers 3 --changes --clients --episodes long_failure` found the floor standing
90 s after the last fault. All nodes in force were healthy, and `floor_held_back_by` was empty.

**Found by.** The outside check of the promises.

**The cause.** A row cost the program `frail` endless work, from cut 2023 until its gap ended at cut 2226. A revision that rebuilds `frail` happened to be staged in between, at cut 2028.
A staged version loads at the cut where it was staged, and a load may take 64 times the limit of work, at a low priority. That limit took the version in force about 6 s.
So both staged copies were still loading when the run ended, long after the row had been deleted. The floor waits for every staged copy that lives, and stood at cut 1579 throughout.

`status` looked for holders only among the programs and evaluators in force, although the floor also waits for staged and replaced versions, and for evaluators that are not in use.

**The fix.** Those are now named by the same rule as any other copy (`log/src/cutter/health.rs`).

The hold itself ends with the gap, from format 9 on. If a version that the revision replaces has recovered from a gap which has the cut of the staging, and a staged copy is still loading after 4 s,
the cut log's leader discards the revision and stages its text at the latest cut, in one change of the catalog (`Catalog::restage`). So the new copies have other ids, and no node sees anything that an operator could not have caused.
The catalog remembers the new id of the rollout, by which `apply` follows it. It keeps what is left of its `--timeout`.

Other ways were weighed:

- To let the floor pass a staged copy would keep out every revision whose load takes longer than the retention.
- To give the load less work would refuse a revision that mends a program, but is long to load.
- To tell the copies to load at a later cut would not outlast the commit. A copy that then lost its stream would load at the runaway cut, and fail among served ones.

While the row stays, or if it costs only the staged version that work, the load cannot be told from a long one. It holds the floor like any [slow one](../../docs/known-limits.md), and is named.

**The cost.** A revision that mends a program begins its load again if the version that it replaces recovers meanwhile.

**The test.** `a_staged_version_is_named_while_it_holds_the_floor` in `health.rs`, and `tests/bugs/172_a_revision_staged_at_a_runaway_cut_holds_the_floor.py`.
