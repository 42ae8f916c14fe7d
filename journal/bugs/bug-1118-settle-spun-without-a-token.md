# Bug 1118: Go's `Settle` spun without a token

**Who found it.** An independent test of the clients.

**How it showed.** A write's token expired during an outage. The README's loop, "call `Settle` until it gives another result", then made hundreds of requests a second, for ever.

**The cause.** With an attempt in doubt, a `401` or an error of `TokenFunc` became `ErrUnavailable` at once, though that means that the context has ended.

**The fix.** A fixed token that has expired can never settle the write, so that gives `ErrInDoubt`, with where to look. Any other such failure may pass, so the producer tries again with pauses until the context ends, and tells `OnRetry`.

**The cost.** Such a call now lasts as long as its context, as in any outage.

**The test.** `test_a_write_in_doubt_ends_when_its_fixed_token_has_expired` and `test_a_write_in_doubt_waits_for_a_token_that_is_taken`, in `tests/clients/test_writing.py`.
