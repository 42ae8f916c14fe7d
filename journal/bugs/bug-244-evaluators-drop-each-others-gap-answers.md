# Bug 244: one evaluator dropped the gap answers that the other saved, and the floor stood still

**How it showed.** An evaluator without lag held the floor at the last cut before a gap for as long as the gap lasted, at a retention of 2 s. No answer had been refused for lack of room.

**Found by.** The simulation, in seed 9100106 with `--starved`.

**The cause.** A starved program got a gap from cut 7, although its other copy had served the cuts up to 31: what is left of bug 80. One copy of each evaluator started again, and had the gap from cut 7. The other went on, as it
changed copy only within a gap from cut 32, and saved its answers at cut 31. To the first, no subscriber could be waiting at a cut within the gap, so it dropped those answers. The second saved them again, once a second, and held the floor for that.

**The fix.** A query's gap counts towards the wait at a cut if the registry has a gap answer there, even if the cut is within that gap. Where the copies have the same gaps there is no such answer, and nothing changes.

**The cost.** Those answers take their room until the gap is over, like any others.

**A second case,** by reading alone. If the registry refused the answers of all the queries whose gaps differ, and took one of another query of that tenant, the first copy still found nobody waiting.
Now it drops no answers above the floor at a cut that is within any query's gap, until that gap too has long been over. So beside a long failure, the answers before a short one take their room until the floor has passed them.

**The test.** Two in `tenant/suspension.rs` check the rules themselves. The seed was a test too, until a change of timing took it off its point. A script that kept the cut log from
hearing of served cuts, and then restarted one evaluator, did not reach the fault: both evaluators got the same gap.
