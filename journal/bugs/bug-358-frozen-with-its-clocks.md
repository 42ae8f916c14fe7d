# Bug 358: a gateway that was frozen with its clocks serves revoked tokens

**Found by** a reading of the fix of [bug 301](bug-301-revoked-during-a-pause.md), and then reproduced.

**How it shows.** A gateway is stopped, and both its clocks are set back by as long, as when a virtual machine is frozen. After a `revoke` it continues, and answers a revoked token until it gets the catalog, or for the 5 s of its lease. Writes to sources are still refused, by their logs.

**The cause.** A lease needs a clock that runs.

**Why it was first left open.** To that gateway the run is the same as one in which it was never stopped and nothing was revoked. So it can refuse only if it asks a quorum before every response and every event, which would end `stale=ok` and put the registry on the way of each diff.
Or `revoke` would have to fail while any gateway is unheard, and then no token could be revoked while a host is down. Both are worse than the bug.

**It was worse.** Such a token also read a row that was written after `revoke`, and deleted a query. And the argument above covers only what the gateway already holds.

**The fix.** The logs refuse an old catalog, and each cut names the one that it requires: see [revoking tokens](../revoking-tokens.md#at-a-cut). The leases are deleted.

**The tests.** `tests/system/gateways/test_a_revoked_token_gets_nothing_at_a_frozen_gateway.py`, and `crates/sim/src/revocations.rs`.
