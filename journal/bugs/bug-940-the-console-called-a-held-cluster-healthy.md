# Bug 940: the console called a held cluster healthy

**Found by** a trial of the console as a new user.

**How it showed.** While a `continued` write kept a source out of every cut, the page said "All 16 nodes keep up", in green. With both evaluators of a shard stopped, every view was healthy.

**The cause.** The page drew its own conclusions from `/v1/status`, and knew fewer cases than `cutwater status`. Neither knew the second.

**The fix.** The gateway lists the `problems`, and [both show those](../a-console-that-agrees-with-status.md).

**The test.** `test_a_held_source_and_stopped_evaluators_are_shown_as_status_prints_them`, in `tests/test_console.py`.
