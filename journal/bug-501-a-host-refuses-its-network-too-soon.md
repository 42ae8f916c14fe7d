# Bug 501: a host refused its network too soon

**Found by** an independent test of the operator's tools.

**How it showed.** At a full restart, a host without a log server was started with a network that had been applied while it was down. Its `up` exited, and the log servers waited for it.

**The cause.** It gave the registry 3 s to confirm the network, but the registry does not start before it has heard every host.

**The fix.** Such a host waits for as long as it reaches no leader of the cut log, and answers the log servers meanwhile. A host with a log server still refuses, as the registry may need that server. So does any `up` that exits for another reason hold up a restart: see [what to do](../docs/operations.md#when-the-log-servers-wait-for-a-host).

**What is open.** An independent test of the fix found that a host still refuses if its log server has moved away while it was down, as it cannot know that. `test_a_host_whose_log_server_has_left_waits_for_its_network.py` is expected to fail. No fix has been tried.

**The cost.** A wrong file on such a host is refused only once the cluster is up. Until then the log has a warning.

**The test.** `tests/system/hosts/test_a_host_waits_to_learn_of_its_network.py`. It failed before the fix, and passes with it.
