# Bug 173: the retry of a `write` whose rows were an iterator emptied the relation

**Found by.** A tester of the fixes of the clients.

**How it showed.** `write(clear=…, insert=…)` with a generator raised `Unavailable`, and was called again with the same arguments. That was a new transaction without rows, and it was confirmed.

**The cause.** The first call had used the iterator up.

**The fix.** Python refuses an iterator of a call that has met an outage, and TypeScript any that it has been given before. Both say to wait for the receipt, or to give a list.

**The cost.** In Python, a database cursor that is executed anew after such a call must be given as a list.

**The test.** `tests/bugs/173_retry_with_an_iterator_empties_a_relation.py`, and `a mistaken transaction…` in TypeScript's `doubt.test.ts`.
