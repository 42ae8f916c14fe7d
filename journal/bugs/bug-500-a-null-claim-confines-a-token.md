# Bug 500: a `null` claim confined a token

**Found by** an independent test.

**How it showed.** A provider's token with `"subscription": null` got `403`.

**The cause.** Any value that is no text confined the token to a subscription that cannot exist.

**The fix.** `null` is the same as no claim. Other such values still grant nothing.

**The cost.** A provider that fails to fill in the claim, and sends `null`, grants all that the subject may do, as if it had left the claim out.

**The test.** `tests/system/gateways/test_a_null_claim_names_no_subscription.py`. It failed before the fix, and passes with it.
