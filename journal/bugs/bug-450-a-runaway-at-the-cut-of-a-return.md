# Bug 450: a runaway at the cut of another tenant's return had no turn

**Found by** reading the fix of bug 441, and then shown with a `--pace` of 3 s.

**How it showed.** One tenant's return took a load, and a second wrote a runaway that fell into the same cut. A third had no answer after 60 s.

**The cause.** In a load only the returning tenant has a turn, as nothing says how much the others' rows may take.

**The fix.** The sequencer puts no write into the cut of a return, so the others' rows are those of a cut that has been evaluated. Writes that wait get the next cut, before any further return.
The time waits with them, so that no source seems stale for it.

A turn in the load for those who wrote at that cut was not tried: it would set a large tenant aside for one lawful row.

**The cost.** A write may wait for one more cut. A runaway that `now()` alone sets off at that very cut is still stopped only by the program's limits.

**The test.** The slow `tests/system/programs/test_a_runaway_beside_a_return_has_its_turn.py`, which was seen to fail before the fix.
