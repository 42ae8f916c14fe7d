# Bug 398: a copy that had moved served the cuts of a gap

**Who found it.** The simulation, at seed 770703108 of `--trimming` on 0885b619.

**How it showed.** A gap began at cut 124, and yet a client was served up to 147. Its cursor got `410`, and a program downstream exited again and again.

**The cause.** A copy had just moved, and ran on, as its old host had yet to hear of that. Its successor and the other copy failed at the edge of their memory. The cut log's leader took them for all the copies there were.

**A first fix** counted the predecessor as a silent copy for 4 s from its last report. But reports from before a move are dropped, and it can get cuts and have readers for much longer.

**The fix** is in `control/src/predecessors.rs`, and has no timeout. A node that knows of a move refuses the predecessor's links. So the leader notes the latest cut at which every log server and program has reported its catalog, and no predecessor gets a later one.
Up to there, a program with a copy that has ever moved counts as having a silent one. Its copies replay the cut with their margin, and the gap begins at a fence.

A fence at each move was the other option. It would stay in the lineage for the whole epoch.

**The cost.** Programs report each new catalog. While a node has been down since the last change of catalog or of leader, a failure of such a program is dealt with as if one of its copies were down.

**The test.** `a_copy_that_runs_on_after_its_move_may_have_served_the_cut_at_which_all_others_have_failed`, in `control/src/gaps.rs`, has a log server that hears of the move after ten minutes. It was seen to fail with a limit of 4 s put back. Its earlier form asserted that
ten seconds of silence rule a predecessor out, which was the mistake. The bug has not been brought about on real processes.
