# Bug 186: a passing `429` ended a watch that was resuming

**How it showed.** When a gateway was killed, half of a tenant's 100 watches ended, as they all came back at once and were beyond its quota `requests`. So did one whose lost stream still counted towards `streams`.

**Found by.** A tester of the clients.

**The cause.** All three libraries took every `4xx` for final.

**The fix.** Once a watch has had a stream, a `429` counts as an outage: it tries the other gateways, and again, until the timeout. `cutwater watch` goes on for ever, and also waits with an acknowledgement.

**The cost.** A watch whose tenant stays beyond its quota ends only after the timeout, with `Unavailable`, which names the quota.

**The test.** `tests/bugs/186_a_429_ends_no_resuming_watch.py`, for Python and Rust. TypeScript has `a watch that resumes waits out a 429`.

**The console** had it too, as a later tester found: it said that the watch had ended. It now waits likewise. The test is `test_a_watch_that_resumes_waits_out_a_quota` in `tests/test_console.py`.
