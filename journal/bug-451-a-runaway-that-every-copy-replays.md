# Bug 451: a runaway that every copy replays has no turn

**Found by** reading, beside [bug 448](bug-448-a-restarted-copy-follows-a-runaway.md). It is open.

**How it shows.** A tenant writes a runaway, and all copies of the program restart before its gap is logged. The other tenants wait until the replay has exceeded the program's limit of work. No answer is wrong.

**The cause.** A replay has no turns, as its cuts may have been served.

**A fix that is left to try.** A cut beyond the worker's last [permit](permits.md) was not served if it is heavy, so a replay could have the usual turn there. But that is untrue of the cuts of format 10, which has no permits,
and of those that were served while no view made turns useful. A gap at such a cut would void cursors, so the notice must first say from which cut on permits are complete.

**A lead.** Before the fix of bug 448, the cramped seed 21 with `--tenants` spent over 25 minutes in one evaluation, and was stopped. A worker that was far behind had just taken a tenant back. It may have been a load without turns, which the simulation cannot interrupt. That was not established, and the seed has since shifted.

**The test.** `tests/system/programs/test_a_runaway_that_every_copy_replays_has_a_turn.py` is expected to fail.
