# Bug 528: a queued cut made fresh tokens seem early

**Found by** an independent test of the fix of bug 525.

A gateway that was paused for 4.4 s takes a cut that has waited so long for the present time. That fix stays, as a token that outlasts `revoke` is worse.

**The fix.** A cut does not show how long it has waited, so the gateway no longer takes the time from cuts. It asks the cut log's leader once a second, and drops an answer that took over a second (Cristian's method).
That also needs no rule for a time that stands still. To keep the highest of all readings would have followed a clock that was once ahead, for good.

**The test.** `tests/system/gateways/test_a_paused_gateway_takes_fresh_tokens.py`.
