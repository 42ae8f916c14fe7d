# Bug 143: of an insert, a delete and an insert within one outage, the third was confirmed and dropped

**Found by.** A tester of the clients and connectors.

**How it showed.** Each call raised `Unavailable`. Afterwards their receipts gave the positions 1, 2 and 1, and `close` said nothing. The row was absent.

**The cause.** The third call could not check whether the first still stood, and handed out the first's receipt, which never checks.

**The fix.** Such a call is remembered. Its receipt, or else the next `flush` or `close`, makes the check, and raises `Ambiguous` if the first may have been undone before the call. It is not queued then, as it would be out of order.

**The cost.** Those calls read the log, and may now raise `Ambiguous`.

**The test.** `test_an_equal_write_within_an_outage_…` in `tests/test_doubt.py`, and its twin in TypeScript's `doubt.test.ts`.

**A second tester's attack on the fix** found that the retry of the last transaction in the queue had been exempt, though that may be in the log already, and another producer may have undone it. It is checked too (`tests/bugs/143_…`).

**A third tester** found that a plain retry then made a much later `close` raise `Ambiguous`. The check is left out again while no attempt has been in doubt (`tests/bugs/143_plain_…`). After one that has, `close` can still raise it needlessly.
