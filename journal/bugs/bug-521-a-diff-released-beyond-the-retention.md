# Bug 521: a diff that is released beyond the retention cannot be acknowledged

**Found by** an independent test of the clients and connectors.

**How it shows.** A held diff is released after more than a retention, and the next is held too. If the sink or the gateways then restart, the sink exits and asks for `--resnapshot`, which passes the second diff.
A sink that only lagged beyond the retention was twice seen to lose its cursor too.

**The cause,** from reading. An open watch keeps its unsent diffs, and sends the released one at its own cut, below the floor. The registry refuses to acknowledge a sealed cut. The client counts on a later event, but none comes while the next diff is held.

**Ways to a fix,** from reading.

- Holding the floor at a held diff lets one tenant keep the whole cluster's history, which was [bug 466](bug-466-a-released-cut-and-the-floor.md). With a limit, it only delays this bug.
- Catching up after the release, as a resumed watch does, gives a cursor that can be acknowledged. But the merged diff ends beyond the released cut, so every late release would need a second one, as in bug 323.
- Accepting the acknowledgement needs answers to be saved below the floor, where only the evaluator with the open watch still has the diffs.

**The fix** is none of those. A hold pins its diff's end, so the answers there are saved when the floor comes, as for an acknowledged cursor. The registry then takes an acknowledgement of that cut below its seal,
and supplies the position and the time, which no gateway has any more. The pin goes once the acknowledged cursor has reached it, or a later diff is released.
A reader may also come to a held diff that the floor has passed already. Its own cursor is then pinned too, and both can be acknowledged once the evaluator with its open watch has saved them.

**The cost.** A diff that is held beyond the retention takes room in `saved_answers`. If that is lacking, its cursor cannot be acknowledged, as before.

**The test.** `tests/system/sinks/test_a_restart_at_a_second_hold.py`. A test with a webhook, which took the restarted sink's first `waiting` for success, did not show it.
