# Bug 327: a subscription took an acknowledgement that it could not serve

**Found by** an independent test of queries and subscriptions.

**How it showed.** A cursor within a program's failure got `204`, and `after=acked` then got `410`.

**The cause.** The route lacked the check at an evaluator that `/v1/acks` makes.

**The fix.** Both go through that one check. The evaluator now checks deleted queries too: at first it did not, and a cursor from before a deletion got `503` for good. An acknowledgement that moves the cursor costs three more reads of the logs, and one of an evaluator if a query reads a program.

**The test.** `tests/system/cursors/test_a_subscription_takes_no_acknowledgement_that_it_cannot_serve.py`.

**A test of the fix** showed that a reader lost its lease while its acknowledgement waited for a slow evaluator, since clients renew only by acknowledging. The gateway now renews it during the check, and after a refusal.

**The last fix.** That kept the lease of a reader that fell silent during the check, for up to 30 s. An acknowledgement under a lease now gets `503` after 2 s, so a reader has to
speak again to keep its lease. An evaluator also answers a check at once if the tenant has passed the cut, where it used to wait for the tenant's task. Renewing only on arrival
would have been exact, but a lease of 1 s would then leave a check so little time that a slow copy might never pass one.

**Its cost.** A silent reader's lease ends up to 2 s late. A check that always takes longer than that is never passed under a lease.

**Its test.** `tests/system/subscriptions/test_a_silent_reader_loses_its_lease_while_its_acknowledgement_waits.py`, which failed before.
