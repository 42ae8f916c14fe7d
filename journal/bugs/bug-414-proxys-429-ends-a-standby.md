# Bug 414: a proxy's `429` ended a standby in Python and TypeScript

**Found by** an independent test of the clients and connectors.

**How it showed.** `subscribe` raised `Refused` with `not_a_gateway` while it waited for the lease.

**The cause.** A `429` passed only for a request that resumed a stream. The fix of bug 362 had changed only Rust.

**The fix.** In all three clients, a `429` that is not a gateway's counts like a `503`, for every request.

**The cost.** A caller hears of a proxy's limit only after the client's timeout, as `Unavailable`.

**The test.** `tests/system/clients/test_a_standby_outlasts_a_proxys_429.py`. It fails without the fix.

**A test of the fix** found that Python and TypeScript knew a gateway by the content type alone. Its problem must now have a `code` too. `test_a_standby_outlasts_a_proxys_429_with_a_problem.py` fails without that.
