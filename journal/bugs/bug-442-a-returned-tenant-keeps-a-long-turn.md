# Bug 442: a tenant that had returned kept its longer turn

**Found by** an independent test of the fixes of programs. 0.6.0 has it too.

**How it showed.** A tenant returned after a long change, and ran away some cuts later. With one copy, another tenant waited 25 s, against 6.5 s for a runaway of a third.

**The cause.** `ProgramNode::turn` added a multiple of the trial's work at every cut until the floor had passed the gap.

**The fix.** It is added only at the cut of the return. A staged version keeps it, as nobody waits for that.

**The cost.** A tenant with one long change after another is set aside for each, as the manual says.

**The tests.** `tests/system/programs/test_the_turn_of_a_return.py` decides by counted work. The slow `test_a_tenant_that_has_returned_has_the_usual_turn.py` measures the wait. Both were seen to fail before the fix.
The control of the slow one waits for a load of the returned tenant's 400 million units. In a debug build on shared cores that took 13 and 11 s in two runs, which was over its limit of 10.
That control was wrong. In a run that took 7.2 s, the turn ended after 1.1 s, and the rest was that load, which the known limits describe and no turn bounds.
It now holds the turn to 10 s, and the whole wait to 10 s more than the tenant's trial took. It then deletes the long row, and holds the whole wait for a further runaway to 10 s.
