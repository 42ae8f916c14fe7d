# Bug 1062: the end of any move of logs voided a note

**Found by** an independent test of the logs.

**How it showed.** A host was dead, so a move of logs was given up. A second host restarted meanwhile, without a reboot. Its server resumed, but none of its sources took a write again.

**The cause.** A note said how many of the server's logs it covered. A count means something else once logs have come or gone, so it was trusted only if no move had ended since, anywhere in the cluster.

**The fix.** It names the last log that it covers. Every log up to that one is covered, unless it has arrived in a later move than the note knows of. It costs nothing.

**What it leaves.** Both are from reading. A log that has arrived while its server was down recovers from both mates, as only the process that has copied it may do without that. The server must have stopped between its last report and the end of the move.
And a server whose host starts it by an earlier catalog than its predecessor's, as on a full disk, cannot tell which logs have left, and recovers its sources too.

**The test.** `tests/system/hosts/test_a_restart_beside_a_dead_host_outlasts_a_move_of_logs.py`.
