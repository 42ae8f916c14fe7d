# Bug 51: a joined log host could not be replaced while the logs waited for it

**Found by.** The review of 0.2.0.

**How it showed.** A joined host with a log server was lost, and another replica restarted. `up --join` on an empty machine of that name gave up each time.

**The cause.** A gateway answered a join only after a read of the registry and of the cut log's status, and both waited for that very host.

**The fix.** If the host has nodes in the gateway's own catalog, under the same zone and port, the gateway waits two seconds for each log. It then answers with its own catalog and its own host's retention. The newcomer gets any later catalog as every host does.

**The cost.** A join that is answered so does not call off a drain of that host.

**The test.** `a_joined_host_is_replaced_by_an_empty_one_while_the_logs_wait_for_it` in `cli/tests/cluster/hosts.rs`.
