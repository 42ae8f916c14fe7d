# Bug 1061: a note named the mate that died (open on three hosts)

**Found by** an independent test of the logs.

**How it showed.** Cutwater was stopped on one of four hosts, and a second died. The first started again without a reboot, and waited for the dead one for good.

**The cause.** A [note](../resuming-by-a-note.md) named one mate, and only that could vouch for it. A server changes its choice only while it runs.

**The fix.** While both mates run, the note names [an arbiter](../resuming-by-a-note.md#an-arbiter) on a fourth host. Once that has granted the claim, either mate may vouch.

**What stays open, as no rule is safe.** With only three hosts, take a stopped machine that is cloned with its memory, which the fault model allows. One copy reaches only the second server, and the other only the third.
To each pair that is the death of the one that it misses. If both deaths could be outlasted, both pairs would confirm writes. No clock helps, as the two runs may have the same timing.
The same holds on more hosts if the arbiter restarts or dies too while the server is down.

**The cost.** In that last case the server now waits whichever mate has died, where one of the two used to do. Two servers that restart together beside a third now nearly always hold a roll call, where one could resume if its note named the third.
A supervisor sends each server of the cut log one more small message a second. Nothing is added to a write.

**The tests.** `tests/system/hosts/test_a_restart_goes_on_whichever_mate_dies.py` has the cut log's servers and a source's, and three hosts as a known issue. `without_an_arbiter_only_one_mate_may_vouch` in `log/tests/fence_model.rs` is the counterexample.
Both simulations have the story, and `log/tests/logs/resuming.rs` catches the planted bugs `an-arbiter-that-grants-twice` and `resuming-without-the-arbiter`.
