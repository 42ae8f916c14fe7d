# Bug 97: `drain`, run again, returned before the log server had any data

**Found by.** The review of 0.2.0.

**How it showed.** The command was interrupted once the log server had left, and its new host had yet to start it. Run again, it reported success at once.

**Cause.** It waited only for the nodes that it had itself seen on the host.

**Fix.** The catalog remembers which nodes have left each draining host, and `/v1/status` lists them as that host's `moved`. The command waits for those too. The status also
no longer shows a node that has just moved as healthy by its predecessor's report, as it could while the cut log's leader had an earlier catalog than the gateway.

**Cost.** A new field in the catalog and in the status. Nodes that 0.2.0 moved are not remembered.

**Test.** `a_cluster_moves_to_other_hosts_whole…` in `cli/tests/cluster/hosts.rs` runs the command a second time.
