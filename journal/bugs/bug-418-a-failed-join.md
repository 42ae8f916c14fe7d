# Bug 418: a machine whose join had failed stopped the next restart

**Found by** an independent test of the operator's tools. [Hosts as witnesses](../hosts-as-witnesses.md) had caused it. No release had it.

**How it showed.** `up --join` exited, as the machine had TLS and the cluster had none. At the cluster's next restart, the log servers waited for that machine for good.

**The cause.** A join is recorded first, and the cut log's servers waited for every recorded host that was not drained.

**The fix.** The catalog notes a new or drained host that asks to join as *joining*, and no start waits for it. The cut log's leader ends that at the host's first heartbeat, which comes only after every check of `up`.
The host starts no node before that is recorded. At first it did, and four tests of histories failed, whose snapshots come just after a join.
To put the checks before the request would not do, as a machine can be killed, or lose the answer, just after it. The request also says whether the host has TLS, so that mistake records nothing.

**The cost.** One more version of the catalog for each join, which the host waits for. Snapshots from between the two are like [those from before the join](bug-356-a-witness-that-no-folder-names.md).
A machine that has failed later than the request is still listed as silent until it is drained. One that failed under 0.6.0 cannot be told from a host that has run, and is waited for.

**The test.** `tests/system/hosts/test_a_join_that_fails.py`. Its four marked cases failed before the fix.
