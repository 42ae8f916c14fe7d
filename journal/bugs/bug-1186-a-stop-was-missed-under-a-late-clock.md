# Bug 1186: a stop did not count for `stale` if the clock was set late

**Found by.** An independent test of the archive's fixes.

**How it showed.** A host booted after two hours with the time at which it had gone down. Once that was corrected, a source that had been silent throughout was not stale.

**The cause.** The fix of bug 1020 counted what the calendar had gained only at a leader's first cut.

**The fix.** A silence is the longer of two: that by the steady time, and that from the time of the source's last write to what the clocks read at the latest cut. That reading goes back when they are corrected. So a leap during an election no longer lasts either.

**The cost.** Sources are stale while the clocks are far ahead. One that writes while they are far behind is stale from their correction to its next write. The cut log's state has two more members.

**The tests.** `tests/system/gateways/test_a_stop_counts_for_stale_though_the_clock_is_set_late.py`.
