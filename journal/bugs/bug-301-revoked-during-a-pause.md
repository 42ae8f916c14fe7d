# Bug 301: a gateway that returned from a pause served revoked tokens

**Found by** an independent stress test.

**How it showed.** For 2 s after its pause, a gateway gave a revoked token answers, with a row that was written after the revocation.

**The cause.** Its grace began when it first heard of the revocation, however old that was.

**The fix.** Its [lease](../revoking-tokens.md) counts from when it asked the registry, so it has run out by the time that `revoke` returns. Each request and each event of a stream is checked against it.

**What it costs.** After a pause of 5 s, a gateway ends its streams, and refuses until the registry has answered it once.

**The test.** `tests/system/gateways/test_revocation_during_a_pause.py`.
