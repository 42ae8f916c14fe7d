# Bug 237: an acknowledgement got `404` though it had moved the cursors of its other queries

**How it showed.** It named several queries. The leader committed it, and its reply was lost. One of the queries was deleted, the gateway sent it again, and passed on that refusal, which says that nothing has changed.

**Found by.** Two testers, of the clients and of the promises.

**The cause.** That of bug 235. The three clients had the same in their own retries.

**The fix.** The gateway answers `503`. After an attempt in doubt, a client takes no refusal for the outcome of an acknowledgement of several queries.

**The cost.** Such a call ends with `Unavailable`, and the next one tells why it is refused.

**The test.** `an_acknowledgement_that_was_sent_twice_…` in `log/tests/logs/registry.rs`, `test_the_refusal_of_a_retry_is_no_verdict_…` in `tests/test_catching_up.py`, and `tests/bugs/by-hand/237_*.py`. TypeScript's part has none.
