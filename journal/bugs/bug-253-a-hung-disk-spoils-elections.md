# Bug 253: a replica whose disk hung spoiled the elections of the other two

**How it showed.** One log server's disk hung, and the leader restarted without its last entry. The log then had no leader for over ten seconds, though two healthy servers were up. Nothing was lost.

**Found by.** `a_server_whose_disk_hangs_lets_a_mate_recover_…`, which passed with its own seed and failed under 3 of 20 other schedules (`CUTWATER_SCHEDULE`). It looked like a brittle test at first.

**The cause.** A pre-vote needs no disk, so the hung replica won each one, and raised its term. Its request for real votes never left, as its own vote was never saved. The third replica, one term behind, then asked for
pre-votes in a term that the hung one had already. If that refusal came before the restarted replica's grant, it became a follower again, and the hung one, which is earlier in the order, campaigned next. Each round was a toss
of a coin, and the back-off made each longer. With the restarted replica 20 ms further away, the third lost every round.

**The options.** Never to campaign while one's vote is unsaved is simpler, but when all disks are slow, each early round of the back-off would then last a whole sync. That was not built.

**The fix.** A replica does not campaign again while its vote for itself is unsaved and another replica says that it is ready (`would_spoil_an_election`).

**The test.** `a_replica_that_cannot_save_its_own_vote_…` in `crates/log/tests/logs/slowness.rs`. Of 40 schedules, all fail without the fix, and none with it.
