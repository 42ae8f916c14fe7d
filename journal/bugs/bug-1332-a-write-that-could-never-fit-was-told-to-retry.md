# Bug 1332: a write that could never fit was told to try again

**Found by** an independent test of the limits.

**How it showed.** A body of 63 MB with documents full of `1e20` got `503` every time, on an idle cluster.

**The cause.** That number has 21 digits in canonical form, so the entry had 277 MB. Nothing bounded that, and a gateway has room for 256 MiB of unanswered requests.

**The fix.** Decoding ends once the entry has 128 MiB, with `413`.

**The cost.** An entry of 128 to 256 MiB used to be taken if little else was in flight. Such a write must now be sent in parts.

**The test.** `tests/system/gateways/test_a_write_that_can_never_fit_is_not_told_to_retry.py`.
