# Bug 1167: `revoke` spared a token that had not been used yet

**Found by** an independent test of the fix of bug 1012.

**How it showed.** As in that bug, but no token of the provider had come to any gateway before the revocation.

**The cause.** Only a token made a gateway record the lead that it knew.

**The fix.** Each gateway tells its role the providers' time once a second, so the record is made and renewed without tokens.

**The test.** `tests/system/gateways/test_a_token_that_is_first_used_after_its_revocation_is_void.py`.
