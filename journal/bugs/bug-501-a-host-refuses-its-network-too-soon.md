# Bug 501: a host refused its network too soon

**Found by** an independent test of the operator's tools.

**How it showed.** At a full restart, a host without a log server was started with a network that had been applied while it was down. Its `up` exited, and the log servers waited for it.

**The cause.** It gave the registry 3 s to confirm the network, but the registry does not start before it has heard every host.

**The fix.** Such a host waits for as long as it reaches no leader of the cut log, and answers the log servers meanwhile. An `up` that exits for another reason still holds up a restart: see [what to do](../../docs/operations.md#when-the-log-servers-wait-for-a-host).

**Hosts with a log server** at first still refused, as the registry may need that server. An independent test of the fix found that such a server may have moved away while its host was down. A host that merely started before the others refused too.

| option | outcome |
|---|---|
| Every host waits for a leader. | Hosts that all have a wrong file would wait for one another for ever. |
| Start the nodes, and refuse once the registry runs. | Such a cluster would come up, serve, and fall apart. |
| **Ask the registry's hosts for the versions of their catalogs.** | Built, as a datagram that they answer without a node. A log host refuses once most of them, itself included, have no later one, or once there is a leader. |

An earlier version does not answer, nor does a host whose UDP is blocked. The asker then waits for a leader.

**The cost.** A wrong file on such a host is refused only once the cluster is up, or on a log host once a second is. That takes about 8 s instead of 3. Until then the log has a warning.

**The test.** `tests/system/hosts/test_a_host_waits_to_learn_of_its_network.py`. It failed before the fix, and passes with it. So does `test_a_host_whose_log_server_has_left_waits_for_its_network.py`.
