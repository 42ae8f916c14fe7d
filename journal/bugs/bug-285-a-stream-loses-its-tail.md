# Bug 285: a stream lost its latest cuts when a second tenant failed

**How it showed.** In seed 435 of the simulation's `--columns`, a program stopped with "a row was deleted more often than inserted". The first guess was the new projection of rows, which
can repeat one. But no column had been added yet. A trace of every delta showed that the program had loaded an input's snapshot without three rows, from a copy that had published them before.

**The cause.** A copy that leaves a tenant out deletes that tenant's rows from its stream, and then takes itself to be within a cut. If another tenant fails at that cut, it takes back what it has
written of it. That emptied the stream's tail, as the first rows of an unfinished cut flush the whole cuts out of there. Here the first tenant had no rows, so nothing had been flushed.
The stream kept its extent, and served wrong rows to any reader that loaded from it or was behind.

**The fix.** The stream itself knows whether it has an unfinished cut, and otherwise takes nothing back. To mend only the caller's flag would have left the same trap for the next caller.

`taking_back_a_deletion_keeps_the_earlier_cuts…` fails without the fix, and the seed now has the same two failures and passes. Three attempts to bring it about on real processes, each with two new
tenants that ran away in one transaction, gave right answers without the fix.
