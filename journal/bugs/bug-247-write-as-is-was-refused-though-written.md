# Bug 247: Rust's `write_as_is` was `Refused` though it had written

**How it showed.** The answer to its first attempt was lost, and another writer of that producer wrote the next `seq`. The retry's `409` was given as the outcome. No command was harmed, as the feeds take it only to mean that another has written.

**Found by.** A tester of the clients.

**The cause.** A conflict counted among the refusals that settle an earlier attempt.

**The fix.** It no longer does, so the call is `Unavailable`. A later call is still refused, as only `write` remembers an earlier one.

**The cost.** A feed that is fenced just then learns of it one call later.

**The test.** `a_conflict_is_not_the_outcome_of_a_write_…` in `crates/client/tests/doubt.rs`.
