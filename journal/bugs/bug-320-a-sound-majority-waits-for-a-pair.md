# Bug 320: a sound majority waits for a pair

**Found by** an independent test of the logs. It had been written down as the price of pairs.

**How it showed.** One host was paused for 45 s. A second died, and the first continued. The two that ran took no write.

**The cause.** A partner committed only with its partner, and only both together could end their pair.

**The fix and its cost.** [Pairs are removed](../pairs.md), so no server shuts a mate out for its silence.

**The tests.** `tests/system/hosts/test_absent_host.py`, and `a_server_that_was_cut_off_for_long_stands_in_for_one_that_dies` in `crates/log/tests/logs/absence.rs`.
