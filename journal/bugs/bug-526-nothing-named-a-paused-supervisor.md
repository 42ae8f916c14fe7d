# Bug 526: nothing named the paused `up` that held up an `apply`

**Found by** a [lead](../leads-about-readers-and-restarts.md), which was then reproduced.

**How it showed.** With SIGSTOP to one host's `up` alone, `apply` ended with "`log-2` did not catch up", and the manual sent the operator to `status`, which said that 14 of 14 nodes were healthy. On the host of the cut log's leader, `apply --timeout 15s` still waited after 40 s.

**The cause.** Nodes get the catalog only from their supervisor. They go on reporting without it, and a revision waits for every gateway, log server and evaluator that lives. The timeout is kept by the leader, which has not heard of the revision either.

**The wait itself stays.** A pause may cost time, and this one loses nothing and stops no write or diff. To commit without those nodes would take a gateway and evaluators that serve out of service, and would not help on the leader's host. To go on in every case, nodes would need a second way to get the catalog. Neither was tried.

**The fix.** `apply` looks at the hosts every 5 s while it waits. It names one whose nodes are heard twice in a row while its `up` is not. A line in `status` was not chosen, as a single look also finds that of a host that starts or stops.

**The cost.** One request for the status every 5 s.

**The test.** `tests/system/revisions/test_apply_names_a_paused_supervisor.py`, which failed before the fix.
