# Bug 496: closing a client dropped acknowledgements

**Found by** an independent test of the clients and the language.

**How it showed.** A short job in Python or TypeScript that closed its client before the generator of `subscribe` got the same diffs at every run.

**The cause.** `close` knew nothing of the acknowledgers, whose last request then failed.

**The fix.** `close` has each acknowledge once more. It does not give up a lease, as the reader may still be handling an event.

**The cost.** `close` takes up to 2 s longer for a subscription whose gateway is silent.

**The test.** `tests/system/clients/test_closing_a_client_acknowledges_what_was_handled.py`. It failed before the fix, and passes with it.
