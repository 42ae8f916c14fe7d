# Bug 1260: a reader asked for a forgotten query for good

**Found by** the simulation, once a change of the evaluators had shifted its timing.

**How it showed.** A subscription's reader was held for longer than a retention, while queries were deleted. After the release its stream stayed open and silent.

**Cause.** The registry forgets a deleted member as the floor rises, and readers get no notice of that. The gateway planned a span with that query from its older record. The evaluator answered that it was deleted, and the gateway asked for the same span every second, until the subscription next changed.

**Fix.** When the same span has ended in that way twice, the gateway looks the subscription up again. That costs a lookup a second, while it lasts.

**Test.** The simulation's `nothing_gets_round_a_hold_in_a_replay`, at seed 1. It meets the case only with some timings. `test_a_deleted_query_is_forgotten` in `tests/system/subscriptions/test_a_reader_that_is_held_beyond_the_retention_goes_on.py` always does.
