# Bug 1015: archiving stopped after a clock was set back, and the lag read 0

**Found by.** An independent test of the archive.

**How it showed.** The clocks were an hour ahead for 3 s. For that hour no archiver took over from a dead one, and `status` showed no lag.

**The cause.** The age of the last record and the lag were differences of two cuts' times, which then stand still.

**The fix.** Both go by the [steady time](../steady-time.md) of the cuts. So do the siblings: when a backup is due, the age of a failure, the lag of a subscription, the wait for a released diff, and the batches in which standbys get their cuts.

**The cost.** A new field in each cut, in format 13. An archiver of 0.8.0 cannot read that, and adds nothing until it is upgraded.

**The tests.** `tests/system/archive/test_clocks.py` and `tests/system/gateways/test_durations_do_not_go_by_the_clocks.py`.
