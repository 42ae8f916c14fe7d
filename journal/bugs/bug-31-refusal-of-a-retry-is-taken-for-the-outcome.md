# Bug 31: the refusal of a retry was taken for the outcome

**Found by.** The review of 0.2.0.

**How it showed.** A write was logged, its answer was lost, and a revision removed its relation. The retry got `400`. Python and TypeScript said that nothing had changed, and `cutwater write` logged half of its batch again.

**Cause.** No client remembered that an attempt had gone unanswered, and Rust gave the halves of a batch new `seq`s.

**Fix.** Each client counts the attempts that are in doubt (`delivery.rs`, `.py`, `.ts`). With one, a refusal leads to the producer's latest `seq`. If that includes the batch, it is written. If not, an empty transaction with its first `seq` keeps it out for good, and only then is it refused. A producer whose name its caller chose may have other writers, so its `seq` proves no success: that is `InDoubt`. For queries and acknowledgements, a refusal that is not the registry's own becomes `Unavailable`.

**Cost.** An empty transaction in the log, in that rare case. A new error, `InDoubt`.

**Test.** `test_the_refusal_of_a_retry_…` and `test_nor_is_it_for_the_command` in `tests/test_doubt.py`; `clients/typescript/test/doubt.test.ts`.

A later attack on the fix found that Rust forgot its doubt between two calls. A numbered `write` that ended in `Unavailable` and was repeated, as its documentation advises, could be `Refused` though it was in the log. The client now remembers the greatest such `seq` of each producer, and the answer is `InDoubt` (`client/tests/doubt.rs`).
