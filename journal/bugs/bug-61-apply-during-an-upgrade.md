# Bug 61: an `apply` during an upgrade took down the hosts of the old version

**Found by.** The review of 0.2.0.

**How it showed.** One host of three was upgraded, and its gateway staged rules that only its version understood. `up` ended on both others, and again at every start.

**The cause.** A gateway checked a text by its own version alone, and a supervisor ended at a catalog that it could not compile.

**The fix.** Released versions cannot be mended, so such a catalog must not be written.

- A gateway refuses a text while any host runs an earlier version, or did when it was last heard. The catalog has the hosts' builds while they differ, so this
  holds for hosts that are down or have no nodes. A host that nobody has heard counts as earlier, unless the format shuts those versions out.
- A text that is still in the catalog is taken, as every host has compiled it. So is a `rollback` while the earlier hosts are down: it is their way back.
- A staged revision names the version that checked it. The cut log's leader discards it on hearing of an earlier one.
- A supervisor that cannot compile only the staged revision goes on by the catalog from before it. That helps when 0.4.0 is the earlier version. An earlier
  release that finds such a revision in its folder still exits; docs/upgrading.md has the way on.

**The cost.** During an upgrade, an `apply` has to go to a gateway of the earlier version. The catalog has two more fields, and changes once for each host that is upgraded.

**The test.** `no_network_comes_into_force_that_a_host_of_an_earlier_version_may_not_take` in `cli/tests/cluster/upgrades.rs`.
