# Bug 297: an overflow was lost between workers

**Who found it.** An independent test of the programs.

**How it showed.** With no fault, and several workers. In `waived(a, c) :- grant(a, b, x), grant(b, c, y), now() < x + y.` a sum that did not fit dropped its row in silence. With one worker the program failed, as it should.

**The cause.** The rule that finds an overflow is joined only while a cheap *suspicion* holds, and each worker derives that from its own rows. Here it read a relation that planning had added for the join, which was divided by one key.
The rule for the error has a join of its own, and was divided by another. So one worker had the suspicion, and another the overflow.

**The fix.** If the error follows from a divided atom of the rule, both have the same key, as before. Otherwise what the suspicion reads is no longer divided (`Division::hidden_from`).
Leaving the suspicion out was the other way, but the join that it guards may be a full product.

**The cost.** Such a rule, whose inputs cannot be divided, runs on the first worker with the limits of all. The keys of its program change, which format 11 allows.

**The tests.** `an_overflow_is_met_whichever_worker_has_its_rows` in the engine, and `tests/system/workers/test_overflow_at_a_worker.py`.
