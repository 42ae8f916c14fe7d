# Bug 65: a supervisor that had refused a catalog never asked that replica again

**Found by.** The review of 0.2.0.

**How it showed.** One host of a restored cluster was first started on its old folder. Later, when that host died, `drain` never returned.

**The cause.** The replicas passed the old cluster's catalog on. The supervisors refused it and sent no new `Follow`, and each `Follow` gets only one answer.

**The fix.** A supervisor asks again a second after a refusal. And replicas [no longer pass on](bug-8-leftover-host-takes-over-the-cluster.md) another cluster's catalog.

**The cost.** A replica of another cluster sends its catalog once a second to each host, for as long as it runs.

**The test.** `a_host_whose_logs_have_data_refuses_the_catalog_of_another_network_and_asks_that_replica_again` in `sim/src/impostors/tests.rs`.
