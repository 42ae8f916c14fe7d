# Bug 324: a quiet subscription did not outlast a change of the secret

**Found by** an independent test of the operator's tools.

**How it showed.** Once the old secret was retired, the acknowledgements of a subscription without a recent diff were refused, and its webhook sink could not restart.

**The cause.** A reader sends the id of its last diff as `unchanged_since`, and a webhook's receiver stores it, for as long as no other diff comes. That id was signed with the old secret.

**The fix.** The registry keeps the id's MAC with the acknowledgement. The subscription shows that very id, and `CursorKey::resolve` takes it for that subscription. Comparing only the cut's number would have needed nothing stored, but would take a cursor of another history too.

**The cost.** A new form of entry, and a word for each subscription. One cursor of a retired secret stays good for each; it grants nothing without a token.

**The test.** `tests/system/subscriptions/test_a_quiet_subscription_outlasts_a_change_of_the_secret.py`.

**A test of the fix** showed what was left. While a diff is held no progress comes, so the reader's cursor itself kept the old secret's MAC.

**The second fix.** The registry keeps the acknowledged cursor's MAC too. That is not enough for a sink that has stored a later progress than it acknowledged. So a cursor that cannot be checked
counts as expired if its `unchanged_since` is a kept one of a retired secret, and no restore lies between them. The stream then [falls back](../one-rule-for-cursors.md) on the acknowledged cursor,
and nothing rests on the unchecked MAC. It costs one more word for each subscription. The id of a diff that was never acknowledged is still void with its secret, as the runbook says.

**Its tests.** `test_the_cursors_of_a_reader_that_waits_outlast_their_secret`, and `tests/system/sinks/test_a_sink_whose_diff_is_held_outlasts_a_change_of_the_secret.py`. Both failed before.
