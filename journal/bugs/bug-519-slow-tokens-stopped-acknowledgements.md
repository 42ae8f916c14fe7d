# Bug 519: a TypeScript reader with slow tokens never acknowledged

**Found by** an independent test of the clients and connectors.

**How it showed.** Its function for tokens took 1.2 s. Events came, `acked` stayed `null`, and nothing said why.

**The cause.** Each acknowledgement has a second, which included the wait for its token.

**The fix.** That time now runs from when the token has come. Python never counted that wait.

**The cost.** None.

**The test.** `tests/system/clients/test_a_reader_with_slow_tokens_acknowledges.py`, which failed before the fix.
