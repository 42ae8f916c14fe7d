# Bug 492: `revoke` locked its subject out after a clock had been ahead

**Found by** two independent tests, of the operator's tools and of the fixes of the logs. The fix of bug 349 had caused most of it.

**How it showed.** The only host's clock was 20 hours ahead for two seconds. After a later `revoke operator`, every command got `401`. One fast gateway of three did the same, in 0.6.0 too.

**The cause.** A revocation reached to the later of the gateway's clock and the cuts' time. The one may be wrong, and the other never goes back.

**The fix.** The registry's leader sets the time, by the second latest clock of its three servers. The cuts' time could not replace the gateway's clock, as it is old after a pause. A gateway also stops trusting that time while it stands still, and records no token that is over a day ahead of it. A test of the fix found that the command's own token, from a fast host, was recorded and did the same, so such tokens are not. The cost: a token that was signed while the cluster's clocks were ahead outlasts a revocation once they are right, and so does a fast host's unused one, as in [bug 349](bug-349-a-token-from-a-clock-that-is-ahead.md).

**The test.** `tests/system/gateways/test_a_token_from_after_a_revocation_is_good.py`, which failed before the fix.
