# Bug 518: `status --json` exited with 0 while the cluster waited

**Found by** an independent test of the operator's tools.

**How it showed.** `status` exited with 1, as the manual says, but not with `--json`.

**The cause.** It returned before both checks: that for a wait, and that for lost writes.

**The fix.** One function gives the verdict for both forms. The document is still printed.

**The cost.** A script that took the exit code of `status --json` for a sign of life now sees 1 in these two cases.

**The test.** `tests/system/history/test_status_fails_while_the_cluster_waits.py`, which failed before the fix.
