# Bug 1019: a restored cluster was said to have lost writes

**Found by.** An independent test of the runbooks.

**How it showed.** An archiver was left running while its cluster was restored at the same address. It exited with `writes were lost`, and `status` advised undoing the restore.

**The cause.** It read the chain's end, waited for the cluster, and judged the new cluster by the end from before the restore.

**The fix.** Before it refuses a cluster it reads the end again, and starts over if a restore or a run has come since. A note also names its cluster, and any other ignores it: one that was on its way could land in the new cluster.

**The cost.** None.

**The tests.** `tests/system/archive/test_runbook.py`.
