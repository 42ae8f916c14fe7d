# Bug 32: `close` dropped what was sent during an outage

**Found by.** The review of 0.2.0.

**How it showed.** A transaction that was sent during an outage was never tried again, and `close` returned without an error.

**Cause.** The sender ended at its timeout, and only a later call started it again. `close` waited for the sender, and not for the queue.

**Fix.** The sender tries for as long as something is queued, and the timeout is that of whoever waits. `close` flushes, and fails if it gives up, or if a refusal has stopped a producer and nobody has heard of it. The Rust producer, which stopped at an outage, now does the same.

**Cost.** `close` can fail. A Node program that sends and never waits keeps running through an outage, and Rust's `send` blocks through one once its buffer is full.

**Test.** `test_what_is_queued_is_tried_through_an_outage_…` in `tests/test_doubt.py`, and its twin in `clients/typescript/test/doubt.test.ts`.

A later attack on the fix found two more ways. In Python and TypeScript, a `write` that ended in `Unavailable` and was refused afterwards went unreported: `flush` and `close` succeeded without it. They now raise that refusal, once (`test_the_refusal_of_a_write_that_was_given_up_…`, and its twin). And Rust's `send` blocked for good on a full buffer once a fixed token had expired. It now gives `Aborted`. `client/tests/doubt.rs` has that, and Rust's half of the first fix.
