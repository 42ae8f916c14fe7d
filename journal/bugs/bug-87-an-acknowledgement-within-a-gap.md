# Bug 87: an acknowledgement within a gap replaced the good one

**Found by.** The review of 0.2.0.

**How it showed.** A tenant acknowledged two queries at the cursor of the one that went on. That got `204`, and `after=acked` then `410`.

**The cause.** The registry knows nothing of gaps, and nobody else was asked.

**The fix.** The gateway looks the queries up first. For those that read a program it asks an evaluator, which waits until the tenant has reached the cut. Within a gap the
acknowledgement gets `410`, and changes nothing. The cut log could not say: it learns of a gap only some time after the gap has begun.

**The cost.** Format 8. Every acknowledgement takes one more round trip, and two if a query reads a program. It then gets `503` while no copy of the evaluator has reached its cut.

**The test.** `an_acknowledgement_within_a_gap_is_refused_and_changes_nothing` in `crates/sim/src/waiting.rs`.
