# Bug 1203: a public view grew where a fork had no lead

**How it showed.** While a view lagged, a fork served a query that paid for an index of a public view. That view gained rows under keys that nobody read. The tenant later failed the query at that cut, and an acknowledged cursor got `410`.
It is what remained of [bug 910](bug-910-a-fork-serves-cuts-that-a-verdict-voids.md).

**Found by** an independent test of [that fix](../forks-and-verdicts.md).

**The cause.** A fork gets leads only for its commits. It needed no commit for that growth while it could afford it. Its tenant had less room, committed there, and found no lead.
The same happened to an index that is free in the fork, and charged in the tenant because the lagging queries have the two free ones.

**The options.** Only the last was built.

1. Begin each lead where the last one ended. The cursors of quiet cuts after the last commit would still have none.
2. A lead for every cut that a fork passes, or for every change of any public view that it reads. With thousands of forks, that is thousands of writes to the registry for a cut that concerns none of them.
3. **A fork affords no growth of a public view that its tenant may be charged for.** That is one for which the fork is charged, or the tenant was when it was forked, or which had a suspended reader then, or has gained a reader since. It commits at each change of such a view, and so gets a lead.

**The cost.** Such a fork makes an empty commit at each of those changes, and one write to the registry for each batch of them. A tenant without a fork does as before.

**What is left,** by reading. A query may lose a free index in a gap that begins and ends during one lag, while a new lagging query takes that place. Its index is then charged only in the tenant, and the view's growth has no lead.

**The test.** `tests/system/cursors/test_a_cursor_of_a_lag_stands_though_a_public_view_has_grown.py`, with an index on two columns, a third on one column, and such a third that comes during the lag.
