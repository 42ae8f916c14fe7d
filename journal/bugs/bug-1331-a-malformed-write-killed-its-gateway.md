# Bug 1331: a malformed write killed its gateway

**Found by** an independent test of the limits.

**How it showed.** One body of 64 MiB made a gateway abort under a limit of 2 GiB. It was a `where` of 13 million members, or a string of control characters in the place of a number.

**The causes.** All members of a `where` were collected before any was counted. And serde's error for a wrong type quotes the whole string, at six bytes for such a character, which was then copied several times before it was cut to 1,000.

**The fix.** A `where` ends at 1,024 members. No visitor but a cell's gets more than 1 KiB of a string, and a member without rows is read only if it has at most 512 KiB (`decode/bounded.rs`).

**The cost.** Such members are scanned twice. An `instance` or a pipeline's `id` of over 512 KiB is refused.

**The test.** `tests/system/gateways/test_a_malformed_write_kills_no_gateway.py`.
