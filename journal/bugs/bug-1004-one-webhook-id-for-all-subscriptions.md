# Bug 1004: all subscriptions had one `webhook-id` at a cut

**Found by** an independent test of the sinks.

**How it showed.** Two tenants' sinks posted to one service, which drops repeated ids. One cut changed both answers, and the second alarm never arrived.

**The cause.** The id was the cursor, which names a cut.

**The fix.** An id has a digest of the tenant and the subscription, and says whether it is of a diff, a snapshot, a part or a question. See [the ids of webhooks](../webhook-ids.md).

**The test.** `tests/system/sinks/test_two_subscriptions_have_different_webhook_ids.py`.
