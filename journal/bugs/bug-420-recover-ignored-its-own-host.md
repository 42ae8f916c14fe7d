# Bug 420: `recover` ignored what its own host knew

**Found by** an independent test of the operator's tools.

**How it showed.** The three log hosts were reverted to before a `revoke`, and a fourth halted the cluster. After `recover` on that host and a restore, the token was served again.

**The cause.** `recover` took catalogs only from the log servers' folders.

**The fix.** It also takes that of its own host, for the revocations, for the views that the network must not expose, and for the finding `queries_lost`.

**What is left.** It does not ask other hosts. The manual says to run it on one that has not gone back.

**The test.** `tests/system/restore/test_recover_keeps_what_its_host_knows.py`.
