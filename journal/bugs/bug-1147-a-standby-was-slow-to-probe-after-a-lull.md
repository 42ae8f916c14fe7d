# Bug 1147: after a lull, a standby was slow to notice that its input was cut off

**Found by.** The simulation, once a new field of the cuts had shifted its schedules.

**How it showed.** A zone was cut off a second after writes had begun, and a diff took 501 ms where 500 are allowed. Before that field, 2 of 22 other schedules took over 500 ms too.

**The cause.** A reader probes after a silence of twice its mean interval between cuts. That mean falls by an eighth with each frame, and a standby gets ten batches a second.
So it still had much of the idle cluster's 800 ms, and waited about 540 ms. The first copies downstream needed that standby.

**The fix.** While its batches flow, the mean falls by half. Of 24 schedules, 23 now have a longest wait of 229 to 240 ms, and one of 380 ms. Before, most had 320 to 440 ms.

**The cost.** A standby's silence comes down to its usual 200 ms sooner, so it may probe sooner.

**The test.** `no_diff_takes_over_500_ms_when_a_zone_is_cut_off` in `sim/src/failover.rs`.
