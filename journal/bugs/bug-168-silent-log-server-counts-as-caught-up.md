# Bug 168: a silent log server counted as caught up

**Found by.** A tester of the operator's tools.

**How it showed.** A host's replacement had not found the cluster, and `cutwater_logs_catching_up` was 0. That is the guide's sign that the next host may be replaced.

**The cause.** The gateway passed on the last report of the dead machine, or nothing.

**The fix.** The metric is 1 for a log server that is silent.

**The cost.** `CutwaterLogCatchingUp` also fires for a server that is down.

**The test.** `tests/bugs/168_silent_log_server_counts_as_caught_up.py`.
