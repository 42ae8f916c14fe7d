# Bug 1085: a `409` without a cursor ended a sink at once

**Found by** an independent test of the sinks.

**How it showed.** Middleware answered `409` while it still processed the first attempt. The sink and its standby both exited.

**The cause.** That case failed before the branch that applies `--retry-refusals`.

**The fix.** It is a refusal like any other.

**The test.** `tests/system/sinks/test_a_receiver_that_has_worked_may_answer_409_for_a_while.py`.
