# Bug 328: a gateway that lacked a revision stayed ready

**Found by** an independent test of the promises.

**How it showed.** A gateway had missed an `apply`, and its supervisor hung. It sent no event and no answer, but `/readyz` gave `200`, so no client left it.

**The cause.** A watch waited for the catalog without a deadline, and readiness did not look at that.

**The fix.** The [lease](../revoking-tokens.md) needs the present revision too. Without it, the gateway ends its streams and is not ready.

**What it costs.** Such a gateway also refuses the requests that need no revision, except those to sources.

**The test.** `tests/system/gateways/test_missed_revision.py`.
