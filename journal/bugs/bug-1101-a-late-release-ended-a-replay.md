# Bug 1101: the late release of a merged diff ended a replay

**Found by** an independent test of subscriptions.

**How it showed.** A reader resumed from `acked` with `replay=true`, and was held at a merged diff. That was released after more than a retention. The stream ended with `cursor_gone`, and a sink exited, though the acknowledged cursor was valid.

**Cause.** The snapshot in place of the diff was asked for from the floor on. So it was of a later cut, which `hold_above` forbids. The gateway still had the diff's cut, and the evaluator its history, or the registry its answers.

**Fix.** A snapshot at a cut is asked for at that cut while the gateway has it, and the evaluator keeps its history meanwhile, or reads the saved answers. If it cannot be had all the same, the stream ends with `unavailable`. The client then resumes, and gets a later merged diff, which is judged anew.

**Tests.** `system/subscriptions/test_a_replay_outlasts_the_late_release_of_a_merged_diff.py`; the simulation's `nothing_gets_round_a_hold_in_a_replay`.
