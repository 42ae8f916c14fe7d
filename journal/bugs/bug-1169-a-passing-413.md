# Bug 1169: a `413` that passed ended a sink at once

**Found by** an independent test of the fix of bug 1003.

**How it showed.** A proxy answered `413` for two seconds. The sink and its standby both exited.

**The cause.** That refusal did not go by `--retry-refusals`.

**The fix.** All refusals share one function.

**The test.** `tests/system/sinks/test_a_receiver_that_has_worked_may_answer_413_for_a_while.py`.
