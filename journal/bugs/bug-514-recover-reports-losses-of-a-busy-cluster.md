# Bug 514: `recover` reported losses of a sound, busy cluster

**Found by** an independent test of the fixes of the logs.

**How it showed.** With two sets of log servers and two writers, 5 of 80 runs reported `writes_lost`, and 7 `queries_lost`.

**The cause.** The folders are copied at slightly different moments, so one set's copy knew of cuts or writes that the other's lacked.

**The fix.** That is no loss if two whole replicas of the log were sent by servers that wait for nothing. What hosts had noted before the copies still counts. So do folders that are named with `--folder`, which should not be in use. A test of the fix found the same of a host's catalog, which is now read before the copies too. It costs nothing.

**The test.** `tests/system/restore/test_recover_reports_no_loss_of_a_busy_cluster.py`, whose original failed before the fix.
