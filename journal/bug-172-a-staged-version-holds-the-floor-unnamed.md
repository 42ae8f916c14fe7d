# Bug 172: a version that was staged at a runaway cut held the floor, and `status` named nobody

**How it showed.** `tests/hunt/record.py BINARY 21000 92023 48 --spares 2 --move-after 2 --spin --workers 3 --changes --clients --episodes long_failure` found the floor standing
90 s after the last fault. All nodes in force were healthy, and `floor_held_back_by` was empty.

**Found by.** The outside check of the promises.

**The cause.** A row cost the program `frail` endless work, from cut 2023 until its gap ended at cut 2226. A revision that rebuilds `frail` happened to be staged in between, at cut 2028.
A staged version loads at the cut where it was staged, and a load may take 64 times the limit of work, at a low priority. That limit took the version in force about 6 s.
So both staged copies were still loading when the run ended, long after the row had been deleted. The floor waits for every staged copy that lives, and stood at cut 1579 throughout.

`status` looked for holders only among the programs and evaluators in force, although the floor also waits for staged and replaced versions, and for evaluators that are not in use.

**The fix.** Those are now named by the same rule as any other copy (`log/src/cutter/health.rs`).

The hold itself is **not mended**. It ends when the load runs out of work or the `--timeout` of the `apply` is over, 10 minutes by default, and the revision is then discarded. No answer or cursor is harmed.
These ways were weighed, and none was built:

- To let the floor pass a staged copy would keep out every revision whose load takes longer than the retention.
- To give the load less work would refuse a revision that mends a program, but is long to load. A long load cannot be told from an endless one.
- To load again at the end of the replaced version's gap would mend this case, though not one whose row stays. But the cut of the staging is in the digest that nodes compare in their handshake, and
  must not change. So the staged copies would need a new message that tells them of another program's gap. This is the one to try.

**The cost.** None.

**The test.** `a_staged_version_is_named_while_it_holds_the_floor` in `health.rs`. `tests/bugs/open/172_a_revision_staged_at_a_runaway_cut_holds_the_floor.py` is expected to fail.
