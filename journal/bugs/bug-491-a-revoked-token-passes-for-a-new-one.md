# Bug 491: a revoked operator's token passed for a new one

**Found by** an independent test of the operator's tools.

**How it showed.** After `revoke operator`, a gateway that had missed the catalog served a token whose `iat` was ahead, and deleted a subscription for it.

**The cause.** Without a lease, a gateway served any operator's token within 5 s of its `iat`, as no `revoke` is that quick. But an `iat` may lie ahead, so it shows no age.

**The fix.** That exception is for commands that have the secret, which no revocation keeps out anyway. They now mark the tokens that they sign for their own requests, and only those have it. A shorter window would not have helped against a greater lead. The cost: while the registry is down, a fresh token from `cutwater token` or an identity provider learns only why, as an older one did.

**The test.** `tests/system/gateways/test_a_revoked_operators_token_is_not_taken_for_a_new_one.py`, which failed before the fix.
