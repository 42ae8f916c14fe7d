# Bug 1020: no source was stale after a clock was set back

**Found by.** A search for the siblings of bug 1015.

**How it showed.** The clocks were an hour ahead for 3 s. For that hour a silent source was not named `stale`. The leap itself made sources stale that were not.

**The cause.** A silence was a difference of two cuts' times.

**The fix.** It goes by the [steady time](../steady-time.md), which is in the log, so replicas agree. What the calendar has gained beyond that at a new leader's first cut counts too, since facts age while a cluster is stopped.

**The cost.** A leap forward during an election still makes sources stale until their next write.

**The tests.** `tests/system/gateways/test_durations_do_not_go_by_the_clocks.py`, and `a_silence_goes_by_the_steady_time…` in `sequencer/src/cuts.rs`.
