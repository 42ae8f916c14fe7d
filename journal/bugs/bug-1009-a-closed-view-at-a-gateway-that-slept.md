# Bug 1009: a gateway that had slept gave the rows of a closed view

**Found by** an independent test of the isolation of tenants.

**How it showed.** A view was public by mistake, and a revision gave it a tenant column. At a gateway that had missed that, an `ask` at an earlier cursor gave other tenants' rows.

**The cause.** Only the handler compared the cut's audiences with the present ones, and its present was old.

**The fix.** The request is [judged again](../judging-again.md), and the comparison is the examiner's.

**The test.** `tests/system/revisions/test_a_closed_view_is_closed_to_an_ask_at_a_gateway_that_slept.py`.
