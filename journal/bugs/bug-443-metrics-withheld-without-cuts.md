# Bug 443: a gateway withheld its own metrics while it heard no cuts

**Found by** `a_full_gateway_refuses_new_connections_and_keeps_those_that_it_has`, which failed once.

**How it showed.** Just after the log servers had restarted, the registry answered, but `/metrics` had no count of refusals.

**The cause,** by reading. Those were given only while cuts came. That once stood in for knowing of revocations, which the lease now does.

**The fix.** The lease alone decides.

**The test.** That one, which meets the moment only by chance.
