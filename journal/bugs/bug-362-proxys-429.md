# Bug 362: a proxy's `429` ends a feed or a sink

**Found by** an independent reading of the clients and connectors, and then reproduced.

**How it showed.** The Rust client gave `Malformed` for a `429` with an HTML body. Feeds and sinks exit at that.

**The cause.** Of the answers that are not a gateway's, only `5xx` and `408` counted as passing.

**The fix.** Such a `429` now counts like a `503`. Python and TypeScript already give their caller a refusal with that status.

**The cost.** None.

**The test.** `a_proxys_429_passes_like_an_outage` in `crates/client/tests/doubt.rs`.
