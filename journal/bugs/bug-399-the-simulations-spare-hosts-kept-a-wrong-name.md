# Bug 399: the simulation's spare hosts kept a wrong name

The fault was the simulation's.

**Who found it.** Seeds 770601512 of `--hosts` and 43000287 of `--tenants` on 0885b619: "a revision neither comes into force nor is discarded".

**The cause.** That check waits until every simulated host has the latest catalog, also the spare ones that have yet to join. Those start with the first catalog, and so take the name of the first cluster that they hear.
That was a foreign disk's in one seed, and in the other that of a founding which only one disk had known, and lost. They then refused the real cluster's catalogs, which had no host of their name.
A real host is never in that state: it has no catalog until one names it. The members recovered in both runs.

**The fix.** The simulated operator starts such a host afresh, if it is no member and has another name than the first host. The check is the same, no dice are drawn, and a member that kept a wrong name still fails it.

**The test.** `a_spare_host_that_has_the_name_of_another_cluster_is_started_afresh`, in `sim/src/impostors/tests.rs`, failed before the fix.
