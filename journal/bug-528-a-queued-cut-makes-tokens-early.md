# Bug 528: a queued cut made fresh tokens seem early

**Found by** an independent test of the fix of bug 525.

A gateway that was paused for 4.4 s takes a cut that has waited so long for the present time. That fix stays, as a token that outlasts `revoke` is worse.

**It is open.** No fix has been tried. `tests/system/gateways/test_a_paused_gateway_takes_fresh_tokens.py` is expected to fail.
