# Bug 525: a fast gateway without a lease served a token that outlasted `revoke`

**Found by** a lead about the fix of bug 349, which was then reproduced.

**How it showed.** One host's clock was 600 s ahead, and the registry's servers were paused. Its gateway took a write with a source's token that was as far ahead. After a later `revoke` of that source, the token still wrote at another gateway.

**The cause.** Sources are served without a lease. But without one a gateway compared `iat` only with its own clock, as the last cut to come may have been an old one. So the token was not recorded.

**The fix.** The gateway also keeps the cuts' time as of the last cut that came under its lease, which runs on by the monotonic clock. It goes by that while it has no lease.

**The cost.** Such a token gets `503` while the registry is down, as at any other gateway. So do fresh tokens, if meanwhile the gateway's machine is suspended for over 4 s.

**What is left.** A gateway that has had no lease since its start has only its own clock. To refuse there would stop all writes with tokens that have an `iat`.

**The test.** `tests/system/gateways/test_a_fast_gateway_without_a_lease_spares_no_token.py`, which failed before the fix.
