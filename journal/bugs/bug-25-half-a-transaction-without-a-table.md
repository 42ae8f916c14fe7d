# Bug 25: going on without a table showed the half transaction that was held

**Found by.** The review of 0.2.0.

**How it showed.** A large transaction stopped the feed at a bad row. The operator went on without that table, and subscribers saw the parts that had arrived.

**Cause.** A snapshot clears only the relations that are fed now, and its commit ends the hold. The Kafka feed did the same.

**Fix.** A feed that finds its source held reads the parts back from the log (`feed/src/hold.rs`), and refuses to start unless it feeds every relation in them.
One that another producer has cleared since does not count, which is the operator's way on. To name the relations in the checkpoint would be cheaper,
but would not cover a hold that 0.2.0 has left.

**Cost.** A feed that starts on a held source reads the parts once.

**Test.** `test_a_feed_does_not_end_a_hold_…` in `tests/test_postgres_continuity.py`, and `a_snapshot_of_several_writes_appears_at_once_…` in `cli/tests/kafka.rs`.
